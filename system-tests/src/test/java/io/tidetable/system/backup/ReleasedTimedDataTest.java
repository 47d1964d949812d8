package io.tidetable.system.backup;

import static io.tidetable.system.backup.Fixtures.export;
import static io.tidetable.system.backup.Fixtures.rows;
import static io.tidetable.system.backup.Fixtures.unpack;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.OutputJson;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.upgrade.EarlierExpiry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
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

/** Opens each release's timers, waiting records, changes and outputs. {@code src/test/fixtures/timed/make} shows them. */
@Timeout(240)
class ReleasedTimedDataTest {
    private static final List<String> TABLES =
            List.of("sessions", "games", "seen", "mutes", "visits", Catalog.DEAD_LETTERS);

    @TempDir
    Path folder;

    static List<Path> archives() throws IOException {
        return Fixtures.archives("src/test/fixtures/timed");
    }

    @ParameterizedTest
    @MethodSource("archives")
    void theLineageReplaysAndTheWaitingRecordsAreFolded(Path archive) throws Exception {
        unpack(archive, folder);
        try (var cluster = LocalCluster.start(folder, LocalCluster.Options.DEFAULTS)) {
            Run.on(cluster, "get", "sessions", "p1", "--sync").json();
            assertTheRowsAreTheReleases(cluster);
            try (Tidetable client = cluster.connect()) {
                assertThat(EarlierExpiry.holdsIn(client.map().catalog())).isFalse();
            }
            assertThat(leavers(cluster)).isEqualTo(Files.readString(folder.resolve("leavers.jsonl")));
            assertTheWaitingRecordsAreFolded(cluster);

            // What this version wrote on top of the old files must open too.
            Set<JsonNode> sessions = export(cluster, folder, "sessions");
            cluster.stop();
            cluster.revive();
            assertThat(export(cluster, folder, "sessions")).isEqualTo(sessions);
        }
    }

    @ParameterizedTest
    @MethodSource("archives")
    void theBackupsWaitingRecordsAreFolded(Path archive) throws Exception {
        unpack(archive, folder);
        try (var cluster =
                LocalCluster.start(folder.resolve("new"), LocalCluster.Options.DEFAULTS.with("partitions", 7))) {
            Run.on(cluster, "restore", folder.resolve("backup")).json();
            // The release got this update after its backup.
            Run.on(cluster, "update", "sessions", "p1", "--add", "likes=1000").json();
            assertTheRowsAreTheReleases(cluster);
            assertTheWaitingRecordsAreFolded(cluster);
        }
    }

    private static String leavers(LocalCluster cluster) throws IOException {
        try (Tidetable client = cluster.connect()) {
            OutputPage page = client.readOutput("leavers", OutputCursor.oldest(), 1000, Duration.ZERO);
            return new String(OutputJson.lines(page, Long.MAX_VALUE), StandardCharsets.UTF_8);
        }
    }

    private void assertTheRowsAreTheReleases(LocalCluster cluster) throws IOException {
        for (String table : TABLES)
            assertThat(export(cluster, folder, table)).as(table).isEqualTo(stored("rows", table));
    }

    private void assertTheWaitingRecordsAreFolded(LocalCluster cluster) throws Exception {
        Run.on(cluster, "ingest", folder.resolve("last.jsonl"), "--stream", "plays-later")
                .json();
        Set<JsonNode> expected = stored("later", "sessions");
        // The clock reaches the stages some epochs after the event that moved it.
        for (int tries = 0; tries < 60 && !export(cluster, folder, "sessions").equals(expected); tries++)
            Thread.sleep(500);
        assertThat(export(cluster, folder, "sessions")).isEqualTo(expected);
    }

    private Set<JsonNode> stored(String when, String table) throws IOException {
        return rows(Files.newInputStream(folder.resolve(when).resolve(table + ".jsonl")));
    }
}
