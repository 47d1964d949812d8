package io.tidetable.tools.cluster;

import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.core.config.NodeConfig;
import io.tidetable.net.transport.Address;
import io.tidetable.node.DataFolder;
import io.tidetable.node.Server;
import io.tidetable.node.ServerConfig;
import io.tidetable.node.jobs.Parentage;
import io.tidetable.tools.settings.FoundingSettings;
import io.tidetable.tools.settings.Settings;
import io.tidetable.tools.settings.SharedSettings;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A whole cluster in this process, for laptops and tests: the real protocol, engine and storage, with one node and one copy of the
 * data. It listens on loopback only.
 */
public final class DevServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DevServer.class);
    private static final String NODE = "dev";
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    /** It shares its machine, and perhaps its JVM, so it has few threads, and neither pins them nor changes priorities. */
    private static final Settings DEFAULTS = Settings.NONE
            .with("partitions", 16)
            .with("workers", 2)
            .with("network-threads", 1)
            .with("place-threads", false)
            .with("worker-priority", "normal");

    private final ClusterFolder folder;
    private final LocalNode node;
    private final Server server;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    private DevServer(ClusterFolder folder, LocalNode node, ServerConfig config) {
        this.folder = folder;
        this.node = node;
        server = new Server(config, new Parentage.Dev());
        Thread.ofPlatform().name("dev-server").daemon().start(this::run);
    }

    /**
     * Returns once it serves. A used folder keeps its data, and a job or parameters in the settings are deployed to it.
     *
     * @param settings by the names of {@code cluster start}'s flags
     */
    public static DevServer start(Path dir, int basePort, Settings settings) throws IOException {
        Address address = PortBlocks.address(basePort, 0);
        var data = new DataFolder(dir.toAbsolutePath().normalize(), true);
        var folder = new ClusterFolder(data.root());
        if (!data.isForDev()
                && (data.isUsed() || folder.isUsed() || folder.secrets().exists()))
            throw new IOException(dir
                    + " belongs to a real cluster, and a development server keeps only one copy: name another folder");
        data.chooseNativeFolder();
        SharedSettings shared = Settings.over(settings, DEFAULTS).applyTo(new SharedSettings(), "the settings");
        boolean used = data.isUsed();
        NodeConfig.Founding founding =
                shared.founding.founding(used ? FoundingSettings.JobCheck.NONE : FoundingSettings.JobCheck.DEPLOYS);
        data.markForDev();
        folder.createSecrets();
        var node = new LocalNode(
                NODE, data.root(), address, ProcessHandle.current().pid());
        var protocol = new ServerConfig.Protocol(
                List.of(address.toString()),
                1,
                NODE,
                shared.memoryLimits(),
                founding,
                shared.tuning.tuning(shared.memoryLimits()));
        var dev = new DevServer(
                folder,
                node,
                new ServerConfig(
                        NODE,
                        data,
                        shared.diskIo,
                        address.host(),
                        address,
                        folder.secrets(),
                        false,
                        shared.threads(),
                        shared.clientLimits(),
                        protocol));
        try {
            dev.awaitReady();
            folder.save(Settings.NONE);
            folder.save(List.of(node));
            if (used) dev.deploy(founding.job(), settings.get("job").isPresent());
            if (!founding.job().parameters().isEmpty()) dev.awaitStarts();
            return dev;
        } catch (IOException | RuntimeException e) {
            dev.close();
            throw e;
        }
    }

    /** Its addresses. */
    public LocalNode node() {
        return node;
    }

    /** A new client with the admin's credentials. */
    public Tidetable connect() throws IOException {
        return Tidetable.connect(folder.clientOptions());
    }

    /** Waits until it is closed, or throws the reason why it could not go on. */
    public void awaitEnd() throws IOException {
        try {
            ended.join();
        } catch (CompletionException e) {
            throw new IOException(Futures.cause(e).getMessage(), Futures.cause(e));
        }
    }

    @Override
    public void close() {
        try {
            server.stop(Duration.ZERO);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        ended.exceptionally(_ -> null).join();
    }

    private void run() {
        try {
            server.run();
            ended.complete(null);
        } catch (IOException | RuntimeException | Error e) {
            ended.completeExceptionally(e);
        }
    }

    private void awaitReady() throws IOException {
        if (!Await.until(PATIENCE, () -> server.ready() || ended.isDone()))
            throw new IOException("the server did not serve within " + PATIENCE.toSeconds() + " s");
        if (ended.isDone()) awaitEnd();
    }

    private void awaitStarts() throws IOException {
        try (Tidetable client = connect()) {
            client.admin().awaitStarts().forEach(LOG::warn);
        }
    }

    private void deploy(JobSpec wanted, boolean namesJar) throws IOException {
        if (!namesJar && wanted.parameters().isEmpty()) return;
        try (Tidetable client = connect()) {
            JobSpec running = client.admin().job().job();
            byte[] jar = namesJar ? wanted.jar() : running.jar();
            if (!Arrays.equals(jar, running.jar()) || !running.parameters().containsAll(wanted.parameters()))
                client.admin().deploy(Deployment.of(new JobSpec(jar, wanted.parameters())));
        }
    }
}
