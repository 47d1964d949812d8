package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.BansJob;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.wire.jobs.Feed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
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
        onCluster("first", 8, () -> {
            backsUpWithRecordsOnTheirWay();
            reloadsTheCopyOfAFollowerThatIsRestoredAlone();
        });
        onCluster("second", 12, () -> {
            givesAPausedFollowerNoRecords();
            restoresIntoJobsThatAlreadyRun();
            stopsAtADroppedOutput();
            neverTakesADroppedFieldsDefault();
            keepsAKeyThatIsWrittenAgainDuringAnErasure();
            erasesWhatAnUpstreamsWaitingRecordBringsBack();
        });
    }

    private interface Steps {
        void run() throws IOException;
    }

    private void onCluster(String name, int partitions, Steps steps) throws IOException {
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
        teams.run("job", "pause", "down", "--updates").json();
        Teams.add(client, "raised", 2);
        teams.run("update", "levels", "gone", "--delete").json();
        teams.run("backup", folder.resolve("backups")).json();
    }

    /** The table is published anew meanwhile, so the copy cannot go on from the backup's position. */
    private void reloadsTheCopyOfAFollowerThatIsRestoredAlone() {
        teams.run("job", "remove", "down").json();
        teams.run("job", "deploy", "--param", "publishes=no", "--drop", "changes:levels")
                .json();
        Teams.add(client, "unpublished", 4);
        teams.run("job", "rollback", "main").json();

        teams.run("restore", folder.resolve("backups"), "--job", "down").json();
        teams.run("job", "resume", "down").json();
        Futures.await(client.refresh());

        awaitSums("levels_copy", Map.of("same", 1L, "raised", 3L, "unpublished", 4L));
        assertThat(Teams.sums(client, "changed"))
                .isEqualTo(Map.of("same", 1L, "raised", 2L, "gone", 2L, "unpublished", 1L));
    }

    private void givesAPausedFollowerNoRecords() {
        assertThat(teams.run("restore", folder.resolve("backups")).err())
                .contains("all rows are restored", "job resume down");
        assertThat(Teams.sums(client, "banned")).isEqualTo(Map.of("same", 1L, "raised", 1L));

        teams.run("job", "resume", "down").json();
        teams.awaitSkipAdvice("bans");
        assertThat(teams.run("status").out())
                .contains("'bans' waits: a restore has yet to give it the records that were on their way")
                .doesNotContain("'seen' waits");
    }

    private void restoresIntoJobsThatAlreadyRun() {
        teams.run("restore", folder.resolve("backups")).json();

        awaitSums("levels_copy", Map.of("same", 1L, "raised", 3L));
        assertThat(Teams.sums(client, "changed")).isEqualTo(Map.of("same", 1L, "raised", 2L, "gone", 2L));
        assertThat(Teams.sums(client, "banned")).isEqualTo(Map.of("same", 1L, "raised", 3L));

        // A later run cannot tell what the feeds have brought from a client's writes.
        teams.run("job", "pause", "down", "--updates").json();
        assertThat(teams.run("restore", folder.resolve("backups")).err())
                .contains("has finished restoring the backup before, and its table");
        teams.run("job", "resume", "down").json();
        addToRestoredRows(-1);
        teams.run("job", "pause", "down", "--updates").json();
        assertThat(teams.run("restore", folder.resolve("backups"))).satisfies(again -> {
            assertThat(again.err()).contains("an earlier run had finished this restore");
            assertThat(again.exitCode()).isZero();
        });
        teams.run("job", "resume", "down").json();
        addToRestoredRows(1);
    }

    private void addToRestoredRows(int sign) {
        teams.run("update", "banned", "raised", "--add", "sum=" + 2 * sign).json();
        for (String key : List.of("raised", "gone"))
            teams.run("update", "changed", key, "--add", "sum=" + sign).json();
    }

    private void stopsAtADroppedOutput() {
        assertThat(teams.run("job", "deploy", "--param", "output=other").error())
                .contains("in job 'down'", "--drop feed:bans");
        teams.run("job", "deploy", "--param", "output=other", "--drop", "feed:bans")
                .json();
        Awaitility.await()
                .atMost(Teams.PATIENCE)
                .until(() -> teams.run("status").out().contains("no longer gives the output"));
        awaitStale(true);
        teams.run("job", "rollback", "main").json();
        awaitStale(false);
        assertThat(teams.run("job", "rollback", "main", "--undo").err()).contains("--drop feed:bans");
    }

    /** The follower is paused for the whole lapse, so only the upstream's catalog can tell of it. */
    private void neverTakesADroppedFieldsDefault() {
        teams.run("job", "pause", "down").json();
        Teams.add(client, "before", 1);
        assertThat(teams.run("job", "deploy", "--param", "field=hours").error()).contains("no field 'days'");
        teams.run("job", "deploy", "--param", "field=hours", "--drop", "feed:bans")
                .json();
        Teams.add(client, "during", 1);
        teams.run("job", "rollback", "main").json();
        Teams.add(client, "after", 1);
        teams.run("job", "resume", "down").json();

        String skip = teams.awaitSkipAdvice("bans");
        assertThat(skip)
                .as("the value that would accept expired records")
                .doesNotEndWith("=" + Futures.await(client.job("down").position("bans", Feed.STREAM)));
        assertThat(Teams.sums(client, "banned")).containsOnlyKeys("same", "raised", "before");
        awaitStale(true);
        teams.run("job", "deploy", "--name", "down", "--param", skip).json();
        awaitSums("banned", Map.of("same", 1L, "raised", 3L, "before", 1L, "after", 1L));
    }

    private void keepsAKeyThatIsWrittenAgainDuringAnErasure() {
        client.jobs().pause("down");
        long startEpoch = client.session().sync();
        var erasure = CompletableFuture.supplyAsync(() -> client.erase(List.of(RowKey.of("levels", "same"))));
        Awaitility.await()
                .atMost(Teams.PATIENCE)
                .until(() -> LongStream.rangeClosed(startEpoch, client.session().sync())
                        .anyMatch(this::isPendingErasure));
        Teams.add(client, "same", 5);
        client.jobs().resume("down");
        Futures.await(erasure);

        assertThat(Teams.sums(client, "levels")).containsEntry("same", 5L);
        awaitSums("levels_copy", Teams.sums(client, "levels"));
    }

    private void erasesWhatAnUpstreamsWaitingRecordBringsBack() {
        play(0, "ann", 0);
        play(1, "bob", 0);
        client.erase(List.of(RowKey.of("viewers", "ann")));

        play(2, "later", 60_000);

        awaitSums("viewers", Map.of("bob", 1L));
    }

    private void play(int offset, String viewer, long millis) {
        Schema plays = client.source("plays");
        var batch = new EventBatch(plays);
        batch.setString(plays.field("viewer"), viewer)
                .setString(plays.field("video"), "cats")
                .setLong(plays.field("at"), 1_700_000_000_000L + millis)
                .endEvent();
        Futures.await(client.send("plays", offset, batch));
    }

    private boolean isPendingErasure(long epoch) {
        try {
            return !client.erasure(epoch).waitsFor().isEmpty();
        } catch (RefusedException _) {
            return false;
        }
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
