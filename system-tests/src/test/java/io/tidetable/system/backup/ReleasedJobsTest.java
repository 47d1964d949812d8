package io.tidetable.system.backup;

import static io.tidetable.system.backup.Fixtures.export;
import static io.tidetable.system.backup.Fixtures.rows;
import static io.tidetable.system.backup.Fixtures.unpack;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens each release's named jobs, feeds, cold rows and series of backups. {@code src/test/fixtures/jobs/make} shows them. */
@Timeout(480)
class ReleasedJobsTest {
    private static final List<String> TABLES = List.of(
            "items", "reach", "baskets", "abandoned", "levels", "known_levels", "receipts", "rounds", "stocked");
    private static final Map<String, String> SOURCES = Map.of("main", "sales", "stock", "moves", "audit", "visits");

    @TempDir
    Path folder;

    static List<Path> archives() throws IOException {
        return Fixtures.archives("src/test/fixtures/jobs");
    }

    /** A replay that gave another digest would keep its partition from serving. */
    @ParameterizedTest
    @MethodSource("archives")
    void theLineageReplaysAndTheFeedsGoOn(Path archive) throws Exception {
        unpack(archive, folder);
        try (var cluster = LocalCluster.start(folder, LocalCluster.Options.DEFAULTS.with("row-memory-limit", "3MiB"))) {
            awaitRows(cluster, "rows", TABLES);
            awaitRows(cluster, "rows", List.of("edits"));
            assertNothingIsAppliedTwice(cluster, 0);

            ingest(cluster, "stock", "later-moves.jsonl");
            awaitRows(cluster, "later", List.of("known_levels", "edits"));
            ingest(cluster, "audit", "later-visits.jsonl");
            awaitRows(cluster, "later", TABLES);
        }
    }

    @ParameterizedTest
    @MethodSource("archives")
    void theLastBackupOfTheSeriesIsRestoredWhole(Path archive) throws Exception {
        unpack(archive, folder);
        try (var cluster =
                LocalCluster.start(folder.resolve("new"), LocalCluster.Options.DEFAULTS.with("partitions", 7))) {
            Run.on(cluster, "restore", folder.resolve("backup")).json();
            awaitRows(cluster, "backed-up", TABLES);
            assertNothingIsAppliedTwice(cluster, 30);
        }
    }

    /** @param lacking how many events each file has that the cluster never got */
    private void assertNothingIsAppliedTwice(LocalCluster cluster, int lacking) {
        SOURCES.forEach((job, source) -> assertThat(ingest(cluster, job, source + ".jsonl --stream " + source))
                .as(source)
                .isEqualTo(lacking));
        for (String retry : List.of("items i42 --add trail=5 --id old-item", "levels i42 --add level=5 --id old-level"))
            assertThat(run(cluster, "update " + retry).error()).contains("read the row");
        assertThat(run(cluster, "get dropped b1").error()).contains("dropped");
    }

    /** Returns how many events were applied. */
    private int ingest(LocalCluster cluster, String job, String fileAndOptions) {
        return run(
                        cluster,
                        "ingest %s --job %s --source %s"
                                .formatted(folder.resolve(fileAndOptions), job, SOURCES.get(job)))
                .json()
                .get("applied")
                .asInt();
    }

    private static Run run(LocalCluster cluster, String command) {
        return Run.on(cluster, (Object[]) command.split(" "));
    }

    private void awaitRows(LocalCluster cluster, String when, List<String> tables) {
        for (String table : tables)
            await().atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThat(export(cluster, folder, table))
                            .as(table)
                            .isEqualTo(rows(Files.newInputStream(folder.resolve(when + "/" + table + ".jsonl")))));
    }
}
