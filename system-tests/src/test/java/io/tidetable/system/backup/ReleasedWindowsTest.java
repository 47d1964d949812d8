package io.tidetable.system.backup;

import static io.tidetable.system.backup.Fixtures.export;
import static io.tidetable.system.backup.Fixtures.rows;
import static io.tidetable.system.backup.Fixtures.unpack;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.Query;
import io.tidetable.client.RowKey;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.upgrade.RevisedRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Opens each release's windows, joins, histories and derived tables. {@code src/test/fixtures/windowed/make} shows them. */
@Timeout(300)
class ReleasedWindowsTest {
    private static final List<String> TABLES = List.of("films", "viewers", "stars");

    @TempDir
    Path folder;

    static List<Path> archives() throws IOException {
        return Fixtures.archives("src/test/fixtures/windowed");
    }

    @ParameterizedTest
    @MethodSource("archives")
    void theLineageReplaysAndTheRevisedRulesGoOnFromItsRows(Path archive) throws Exception {
        unpack(archive, folder);
        try (var cluster = LocalCluster.start(folder, LocalCluster.Options.DEFAULTS)) {
            Run.on(cluster, "get", "films", "f1", "--sync").json();
            assertTheRowsAre("rows", cluster);
            assertThat(hasRevisedRules(cluster)).isFalse();
            Run.on(cluster, "upgrade", "finalize").json();
            await().atMost(Duration.ofMinutes(1)).until(() -> hasRevisedRules(cluster));
            assertItGoesOn(cluster);

            // The lineage now has epochs of both rules.
            cluster.stop();
            cluster.revive();
            assertTheRowsAre("later", cluster);
        }
    }

    @ParameterizedTest
    @MethodSource("archives")
    void theBackupGoesOn(Path archive) throws Exception {
        unpack(archive, folder);
        try (var cluster =
                LocalCluster.start(folder.resolve("new"), LocalCluster.Options.DEFAULTS.with("partitions", 7))) {
            Run.on(cluster, "restore", folder.resolve("backup")).json();
            assertThat(hasRevisedRules(cluster)).isTrue();
            assertTheRowsAre("rows", cluster);
            assertItGoesOn(cluster);
        }
    }

    private static boolean hasRevisedRules(LocalCluster cluster) throws IOException {
        try (Tidetable client = cluster.connect()) {
            return RevisedRules.holdIn(client.map().catalog());
        }
    }

    private void assertItGoesOn(LocalCluster cluster) throws IOException {
        for (String source : List.of("views", "ratings"))
            Run.on(cluster, "ingest", folder.resolve(source + ".jsonl"), "--source", source, "--stream", "later")
                    .json();
        // The clock reaches the stages some epochs after the event that moved it.
        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> assertTheRowsAre("later", cluster));
        assertThat(export(cluster, folder, Catalog.DEAD_LETTERS)).isEqualTo(stored("rows", Catalog.DEAD_LETTERS));
        try (Tidetable client = cluster.connect()) {
            assertThat(client.session()
                            .query(Query.of("films").by("genre:comedy"))
                            .rows())
                    .hasSize(2);
            assertThat(client.session().history(RowKey.of("films", "f1")).changes())
                    .extracting(change -> change.after().getString("genre"))
                    .startsWith("comedy", "drama");
        }
    }

    private void assertTheRowsAre(String when, LocalCluster cluster) throws IOException {
        for (String table : TABLES)
            assertThat(export(cluster, folder, table)).as(table).isEqualTo(stored(when, table));
    }

    private Set<JsonNode> stored(String when, String table) throws IOException {
        return rows(Files.newInputStream(folder.resolve(when).resolve(table + ".jsonl")));
    }
}
