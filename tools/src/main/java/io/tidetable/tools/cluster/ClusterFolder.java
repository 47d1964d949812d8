package io.tidetable.tools.cluster;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.ClusterFile;
import io.tidetable.client.ClusterFile.Member;
import io.tidetable.client.Credentials;
import io.tidetable.net.transport.Address;
import io.tidetable.node.security.PrivateFiles;
import io.tidetable.node.security.SecretsFolder;
import io.tidetable.storage.io.Presence;
import io.tidetable.tools.settings.Settings;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files of a local cluster.
 *
 * <pre>
 * cluster.json       the nodes, for clients and scripts
 * cluster.conf       the settings that all nodes share
 * job.jar            the job that it was made with, unless that was the default
 * unfounded          there from the making of the folder until its cluster has been founded
 * secrets/
 * n1/  n1.own.conf  n1.conf  n1.options  n1.log
 * </pre>
 */
public record ClusterFolder(Path dir) {
    /** Options for a client with the admin's credentials. */
    public ClientOptions clientOptions() throws IOException {
        ClientOptions options = ClientOptions.of(ClusterFile.read(dir).addresses())
                .withCredentials(Credentials.read(PrivateFiles.checked(secrets().adminCredentials())));
        return usesTls() ? options.withTrustedAuthority(secrets().authority()) : options;
    }

    public SecretsFolder secrets() {
        return new SecretsFolder(dir.resolve("secrets"));
    }

    /** Unless it has them. */
    void createSecrets() throws IOException {
        try {
            if (!secrets().exists()) secrets().create(List.of());
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot make the cluster's certificates: " + e.getMessage(), e);
        }
    }

    public boolean isUsed() throws IOException {
        return Presence.exists(nodesFile());
    }

    boolean usesTls() throws IOException {
        return settings().get("tls").filter(Boolean::parseBoolean).isPresent();
    }

    /** Waits for any other command that is starting or stopping this cluster. Closing the result lets go. */
    FileChannel lock() throws IOException {
        FileChannel file =
                FileChannel.open(dir.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        file.lock();
        return file;
    }

    public LocalNode node(int index, Address address, long pid) {
        String id = "n" + (index + 1);
        return new LocalNode(id, dir.resolve(id), address, pid);
    }

    List<LocalNode> nodes() {
        List<Member> members = ClusterFile.read(dir).nodes();
        return IntStream.range(0, members.size())
                .mapToObj(i -> node(
                        i,
                        Address.parse(members.get(i).address()),
                        members.get(i).pid()))
                .toList();
    }

    public void save(List<LocalNode> nodes) throws IOException {
        PrivateFiles.write(nodesFile(), json(nodes));
    }

    public static String json(List<LocalNode> nodes) {
        List<Member> members = nodes.stream()
                .map(node -> new Member(
                        node.id(),
                        node.pid(),
                        node.dir().toString(),
                        node.address().toString(),
                        node.address().http().toString(),
                        node.address().resp().toString()))
                .toList();
        return JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsString(Map.of("nodes", members)) + "\n";
    }

    Settings settings() throws IOException {
        return Settings.readStored(settingsFile());
    }

    void save(Settings shared) throws IOException {
        shared.write(settingsFile());
    }

    Path unfounded() {
        return dir.resolve("unfounded");
    }

    Path job() {
        return dir.resolve("job.jar");
    }

    private Path nodesFile() {
        return dir.resolve(ClusterFile.FILE);
    }

    private Path settingsFile() {
        return dir.resolve("cluster.conf");
    }
}
