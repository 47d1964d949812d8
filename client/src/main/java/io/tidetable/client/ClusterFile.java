package io.tidetable.client;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The {@code cluster.json} of a cluster that {@code cluster start} made on this machine. */
public record ClusterFile(List<Member> nodes) {
    public static final String FILE = "cluster.json";

    /** The last three are {@code host:port}. */
    public record Member(String id, long pid, String dir, String address, String http, String resp) {}

    /** @throws IllegalArgumentException if the folder holds no cluster */
    public static ClusterFile read(Path dir) {
        Path file = dir.resolve(FILE);
        if (Files.notExists(file)) throw new IllegalArgumentException("no cluster in " + dir + ": it has no " + FILE);
        try {
            return JsonMapper.shared()
                    .readerFor(ClusterFile.class)
                    .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                    .readValue(file);
        } catch (JacksonException e) {
            throw new IllegalArgumentException("cannot read " + file + ": " + e.getOriginalMessage(), e);
        }
    }

    public List<String> addresses() {
        return nodes.stream().map(Member::address).toList();
    }
}
