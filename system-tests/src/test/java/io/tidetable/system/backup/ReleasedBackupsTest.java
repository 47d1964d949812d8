package io.tidetable.system.backup;

import static io.tidetable.system.backup.Fixtures.export;
import static io.tidetable.system.backup.Fixtures.rows;
import static io.tidetable.system.backup.Fixtures.unpack;
import static io.tidetable.system.backup.ReleasedDataTest.TABLES;
import static io.tidetable.system.backup.ReleasedDataTest.assertNothingIsLeftToIngest;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.system.support.Backups;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Restores the backup that each release made. {@code src/test/fixtures/make} shows what is in an archive. */
@Timeout(180)
class ReleasedBackupsTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @MethodSource("io.tidetable.system.backup.ReleasedDataTest#archives")
    void theBackupIsRestoredWhole(Path archive) throws Exception {
        unpack(archive, folder);
        Path backup = folder.resolve("backup");
        try (var cluster =
                LocalCluster.start(folder.resolve("new"), LocalCluster.Options.DEFAULTS.with("partitions", 7))) {
            Run.on(cluster, "restore", backup).json();
            assertNothingIsLeftToIngest(cluster, folder);
            // Backups have idempotency keys from format 2 on. This key's lifetime has passed since.
            if (!hasFirstFormat(backup))
                assertThat(Run.on(
                                        cluster,
                                        "update",
                                        "customers",
                                        "in-lineage",
                                        "--add",
                                        "spent=5",
                                        "--id",
                                        "once-in-lineage")
                                .error())
                        .contains("read the row");
            Path again = folder.resolve("again");
            Run.on(cluster, "backup", again).json();
            // The rows of the last table last for a second only.
            for (int table = 0; table < TABLES.size() - 1; table++) {
                Set<JsonNode> saved = backedUp(backup, TABLES.get(table));
                assertThat(export(cluster, folder, TABLES.get(table))).isEqualTo(withoutDeadlines(saved));
                // Only a backup shows deadlines, and only from format 2 on.
                if (!hasFirstFormat(backup))
                    assertThat(rows(new GZIPInputStream(
                                    Files.newInputStream(Backups.extracted(again, TABLES.get(table))))))
                            .isEqualTo(saved);
            }
        }
    }

    /** Since 0.7.0, the folder holds a series of backups, whose rows that release has extracted. */
    private static boolean isSeries(Path backup) {
        return Files.isDirectory(backup.resolve("data"));
    }

    private static boolean hasFirstFormat(Path backup) {
        return !isSeries(backup) && manifest(backup).get("format").asInt() == 1;
    }

    private static JsonNode manifest(Path backup) {
        return JsonMapper.shared().readTree(backup.resolve("backup.json"));
    }

    private static Set<JsonNode> backedUp(Path backup, String table) throws IOException {
        if (isSeries(backup))
            return rows(new GZIPInputStream(
                    Files.newInputStream(backup.resolveSibling("extracted/" + table + ".jsonl.gz"))));
        int index = manifest(backup).get("tables").findValuesAsString("name").indexOf(table);
        return rows(new GZIPInputStream(Files.newInputStream(backup.resolve("table-" + index + ".jsonl.gz"))));
    }

    private static Set<JsonNode> withoutDeadlines(Set<JsonNode> rows) {
        return rows.stream()
                .<JsonNode>map(row -> row.deepCopy().asObject().without("expires_ms"))
                .collect(Collectors.toSet());
    }
}
