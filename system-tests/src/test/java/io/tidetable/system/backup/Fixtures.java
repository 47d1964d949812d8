package io.tidetable.system.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.json.ExportJson;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.tools.export.PackedRecords;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads the archives of what releases stored, and the rows to compare with them. */
public final class Fixtures {
    private Fixtures() {}

    public static List<Path> archives(String folder) throws IOException {
        try (Stream<Path> files = Files.list(Path.of(folder))) {
            return files.filter(file -> file.toString().endsWith(".tar.xz")).toList();
        }
    }

    public static void unpack(Path archive, Path folder) throws IOException, InterruptedException {
        Process tar = new ProcessBuilder("tar", "-xf", archive.toString(), "-C", folder.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(tar.getInputStream().readAllBytes(), UTF_8);
        assertThat(tar.waitFor()).as(output).isZero();
    }

    public static Set<JsonNode> export(LocalCluster cluster, Path scratch, String table) throws IOException {
        Path file = scratch.resolve("export.jsonl");
        if (waitsForAcceptClock(cluster))
            Run.on(cluster, "export", table, "-o", file, "--as-it-stands").json();
        else Run.on(cluster, "export", table, "-o", file).json();
        return lines(Files.newInputStream(file)).stream()
                .map(line -> PackedRecords.areIn(table) ? withoutFields(line) : line)
                .collect(Collectors.toSet());
    }

    /** An archive is from another boot and long ago, so its tables on batch time are stale until then. Nothing else excuses a stale table. */
    private static boolean waitsForAcceptClock(LocalCluster cluster) {
        return Run.on(cluster, "status").out().contains("accept-clock");
    }

    /** Releases before 0.6.0 did not say by which fields a record is packed. Today each that has a source must. */
    private static JsonNode withoutFields(JsonNode line) {
        JsonNode source = line.at("/row/source");
        boolean hasSource = source.isMissingNode() || !source.asString().matches("|(undecoded|backup):.*");
        assertThat(!line.path(ExportJson.FIELDS).isEmpty()).as(line.toString()).isEqualTo(hasSource);
        return line.deepCopy().asObject().without(ExportJson.FIELDS);
    }

    static Set<JsonNode> rows(InputStream export) throws IOException {
        return lines(export).stream()
                .<JsonNode>map(line -> line.asObject().without(ExportJson.FIELDS))
                .collect(Collectors.toSet());
    }

    private static Set<JsonNode> lines(InputStream export) throws IOException {
        try (export) {
            return new String(export.readAllBytes(), UTF_8)
                    .lines()
                    .<JsonNode>map(line ->
                            JsonMapper.shared().readTree(line).asObject().without("epoch"))
                    .collect(Collectors.toSet());
        }
    }
}
