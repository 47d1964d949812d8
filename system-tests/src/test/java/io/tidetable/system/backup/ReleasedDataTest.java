package io.tidetable.system.backup;

import static io.tidetable.system.backup.Fixtures.export;
import static io.tidetable.system.backup.Fixtures.rows;
import static io.tidetable.system.backup.Fixtures.unpack;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Catalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Opens what each release stored. {@code src/test/fixtures/make} shows what is in an archive. */
@Timeout(180)
class ReleasedDataTest {
    private static final List<String> TABLES = List.of(Catalog.DEAD_LETTERS, "customers", "products", "visits");

    @TempDir
    Path folder;

    static List<Path> archives() throws IOException {
        return Fixtures.archives("src/test/fixtures");
    }

    @ParameterizedTest
    @MethodSource("archives")
    void theNodesFoldersOpenWholeAndGoOn(Path archive) throws Exception {
        unpack(archive, folder);
        try (var cluster = LocalCluster.start(folder, LocalCluster.Options.DEFAULTS)) {
            for (String key : List.of("in-base", "in-delta", "in-lineage", "in-journal"))
                Run.on(cluster, "update", "customers", key, "--add", "spent=5", "--id", "once-" + key, "--no-wait")
                        .json();
            assertNothingIsLeftToIngest(cluster);
            for (String table : TABLES)
                assertThat(export(cluster, folder, table))
                        .as(table)
                        .isEqualTo(rows(Files.newInputStream(folder.resolve("rows/" + table + ".jsonl"))));

            Path order = Files.writeString(
                    folder.resolve("order.jsonl"),
                    "{\"customer\": \"in-base\", \"product\": \"new\", \"cents\": 10, \"kind\": \"buy\"}");
            Run.on(cluster, "ingest", order).json();
            // What this version wrote on top of the old files must open too.
            cluster.stop();
            cluster.revive();
            assertThat(Run.on(cluster, "get", "customers", "in-base", "--sync")
                            .json()
                            .at("/rows/0/spent")
                            .asInt())
                    .as("5 from before, and 10 that the second edition of the job doubles")
                    .isEqualTo(25);
            assertThat(export(cluster, folder, "products"))
                    .containsAll(rows(Files.newInputStream(folder.resolve("rows/products.jsonl"))));
        }
    }

    @ParameterizedTest
    @MethodSource("archives")
    void theBackupIsRestoredWhole(Path archive) throws Exception {
        unpack(archive, folder);
        Path backup = folder.resolve("backup");
        try (var cluster =
                LocalCluster.start(folder.resolve("new"), LocalCluster.Options.DEFAULTS.with("partitions", 7))) {
            Run.on(cluster, "restore", backup).json();
            assertNothingIsLeftToIngest(cluster);
            Path again = folder.resolve("again");
            Run.on(cluster, "backup", again).json();
            // The rows of the last table last for a second only.
            for (int table = 0; table < TABLES.size() - 1; table++) {
                Set<JsonNode> saved = backedUp(backup, TABLES.get(table));
                assertThat(export(cluster, folder, TABLES.get(table))).isEqualTo(withoutDeadlines(saved));
                // Only a backup shows deadlines, and only from format 2 on.
                if (manifest(backup).get("format").asInt() >= 2)
                    assertThat(backedUp(again, TABLES.get(table))).isEqualTo(saved);
            }
        }
    }

    private static JsonNode manifest(Path backup) {
        return JsonMapper.shared().readTree(backup.resolve("backup.json"));
    }

    private static Set<JsonNode> backedUp(Path backup, String table) throws IOException {
        int index = manifest(backup).get("tables").findValuesAsString("name").indexOf(table);
        return rows(new GZIPInputStream(Files.newInputStream(backup.resolve("table-" + index + ".jsonl.gz"))));
    }

    private static Set<JsonNode> withoutDeadlines(Set<JsonNode> rows) {
        return rows.stream()
                .<JsonNode>map(row -> row.deepCopy().asObject().without("expires_ms"))
                .collect(Collectors.toSet());
    }

    private void assertNothingIsLeftToIngest(LocalCluster cluster) {
        Run again = Run.on(cluster, "ingest", folder.resolve("orders.jsonl"), "--stream", "orders");
        assertThat(again.json().get("applied").asInt()).isZero();
    }
}
