package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.BansJob;
import io.tidetable.system.support.LedgerJob;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Feeds through a restore, and through changes of their upstream. The steps build on one another. */
@Timeout(600)
class FeedChangesTest {
    @TempDir
    Path folder;

    private Path jar;
    private Teams teams;
    private Tidetable client;

    @Test
    void aFollowerGetsJustWhatHappenedUpstream() throws IOException {
        jar = LedgerJob.writeJar(BansJob.class, folder.resolve("bans.jar"));
        onCluster("first", 8, this::backsUpWithRecordsOnTheirWay);
        onCluster("second", 12, () -> {
            restoresIntoJobsThatAlreadyRun();
        });
    }

    private void onCluster(String name, int partitions, Runnable steps) throws IOException {
        try (Teams started = Teams.start(folder.resolve(name), options -> options);
                Tidetable connected = started.connect()) {
            teams = started;
            client = connected;
            teams.run("job", "deploy", jar).json();
            teams.run("job", "deploy", jar, "--name", "down", "--partitions", partitions, "--param", "follows=yes")
                    .json();
            Futures.await(client.refresh());
            awaitStale(false);
            steps.run();
        }
    }

    private void backsUpWithRecordsOnTheirWay() {
        // Its record has an empty reason, which the follower's source does not allow. That must not stop the feed.
        Teams.add(client, "gone", 0);
        Teams.add(client, "same", 1);
        Teams.add(client, "raised", 1);
        awaitSums("changed", Map.of("same", 1L, "raised", 1L, "gone", 1L));
        awaitSums("banned", Map.of("same", 1L, "raised", 1L));
        teams.run("job", "pause", "down").json();
        Teams.add(client, "raised", 2);
        teams.run("update", "levels", "gone", "--delete").json();
        teams.run("backup", folder.resolve("backups")).json();
    }

    private void restoresIntoJobsThatAlreadyRun() {
        teams.run("restore", folder.resolve("backups")).json();
        assertThat(teams.run("restore", folder.resolve("backups"))).satisfies(again -> {
            assertThat(again.err()).contains("an earlier run had finished this restore");
            assertThat(again.exitCode()).isZero();
        });
        teams.run("job", "resume", "down").json();

        awaitSums("levels_copy", Map.of("same", 1L, "raised", 3L));
        assertThat(Teams.sums(client, "changed")).isEqualTo(Map.of("same", 1L, "raised", 2L, "gone", 2L));
        assertThat(Teams.sums(client, "banned")).isEqualTo(Map.of("same", 1L, "raised", 3L));
    }

    private void awaitStale(boolean stale) {
        Awaitility.await()
                .atMost(Teams.PATIENCE)
                .until(() -> client.session().get("banned", "same").stale() == stale);
    }

    private void awaitSums(String table, Map<String, Long> sums) {
        Awaitility.await()
                .atMost(Teams.PATIENCE)
                .untilAsserted(() -> assertThat(Teams.sums(client, table)).isEqualTo(sums));
    }
}
