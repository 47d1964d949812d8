package io.tidetable.system.derived;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.Query;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Exports, scans and queries by an index do not take a table that is behind for whole. */
@Timeout(300)
class UnfinishedTablesTest {
    private static final int MEMBERS = 300_000, BATCH = 50_000, TEAMS = 1000;

    @TempDir
    Path folder;

    @Test
    void noneGivesAPartForAll() throws IOException {
        try (Members members = Members.start(
                folder.resolve("cluster"), "main", options -> options, "windows=1", "timers.paused=true")) {
            anExportWaitsForAPausedWindow(members);
            for (int first = 0; first < MEMBERS; first += BATCH)
                members.move(
                        IntStream.range(first, first + BATCH),
                        number -> "t" + number % TEAMS,
                        System.currentTimeMillis());
            members.deploy("--param", "derived=1").json();
            aReturnedIndexGivesAllRowsOrNone(members);
        }
    }

    private void anExportWaitsForAPausedWindow(Members members) throws IOException {
        long now = System.currentTimeMillis();
        members.move(IntStream.of(0), _ -> "t0", now - 1_800_000);
        members.move(IntStream.of(1), _ -> "t1", now);
        try (Snapshot snapshot = members.client().snapshot()) {
            assertThatThrownBy(() -> snapshot.scan(Members.TABLE, 1, _ -> {}))
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining("is not whole");
        }
        Path file = folder.resolve("members.jsonl");
        members.run("export", Members.TABLE, "-o", file, "--as-it-stands").json();
        assertThat(Files.readString(file)).doesNotContain("\"moves_1h\":1");

        CompletableFuture<Run> export =
                CompletableFuture.supplyAsync(() -> members.run("export", Members.TABLE, "-o", file));
        members.deploy("--drop-param", "timers.paused").json();
        assertThat(export.join().json().get("rows").asLong()).isEqualTo(2);
    }

    private static void aReturnedIndexGivesAllRowsOrNone(Members members) throws IOException {
        members.awaitFilled();
        Query team = Query.of(Members.TABLE).fields("score").by("team:t7").limit(1000);
        try (Tidetable idle = Tidetable.connect(members.cluster().clientOptions())) {
            assertThat(idle.session().query(team.sync()).rows()).hasSize(MEMBERS / TEAMS);
            members.deploy("--param", "derived=2").json();
            members.run("job", "rollback", "main").json();
            try {
                assertThat(idle.session().query(team).rows()).hasSize(MEMBERS / TEAMS);
            } catch (RefusedException filling) {
                assertThat(filling).hasMessageContaining("of the existing rows so far");
            }
        }
    }
}
