package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.RowKey;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.client.Update;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import io.tidetable.wire.jobs.Feeds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a follower does when it starts late, falls behind, or loses its upstream. The steps share a cluster, and build on one another. */
@Timeout(600)
class FeedsTest {
    private static final int KEPT_SECONDS = 8;

    @TempDir
    Path folder;

    private Teams teams;
    private Tidetable client;

    @Test
    void aFollowerNeverSkipsAndNeverRunsOnPartOfACopy() throws IOException {
        try (Teams started = Teams.start(
                        folder.resolve("cluster"),
                        options -> options.with("interval", "250ms").with("tls", true));
                Tidetable connected = started.connect()) {
            teams = started;
            client = connected;
            assertThat(teams.deploy("next", "--param", "follows=lead").error()).contains("no job has such an output");
            teams.deploy("lead", "--param", "reports=" + KEPT_SECONDS).json();
            startsFromASnapshot();
            refusesCyclesAndWrites();
            erasesTheCopyToo();
            purgesAJobWhoseTablesAreNotNamed();
            reloadsOrWaitsAfterAGap();
            isStaleWithoutItsUpstream();
        }
    }

    @Test
    void noRestoreOfAnUpstreamRepeatsARecord() throws IOException {
        try (Teams started = Teams.start(folder.resolve("cluster"), options -> options);
                Tidetable connected = started.connect()) {
            teams = started;
            client = connected;
            Path backups = folder.resolve("backups");
            teams.deploy("early").json();
            teams.deploy("lead", "--param", "reports=3600").json();
            teams.deploy("early", "--param", "follows=lead").json();
            teams.deploy("next", "--param", "follows=lead", "--param", "tidetable.paused=true")
                    .json();
            teams.run("backup", folder.resolve("before-any-feed")).json();
            teams.run("job", "resume", "next").json();
            Teams.add(client.job("lead"), "ann", 1);
            awaitSum("next_heard", "ann", 1);
            teams.run("job", "pause", "next").json();
            Teams.add(client.job("lead"), "ann", 1);
            awaitSum("early_copy", "ann", 2);
            teams.run("backup", backups).json();
            long backedUp = client.job("lead").map().cluster();
            teams.run("job", "remove", "early").json();
            teams.run("job", "remove", "next").json();
            removeLead();
            noFollowerRunsOnItsRestoredCopy(backups, backedUp);
            teams.run("job", "remove", "early").json();
            teams.run("job", "remove", "next").json();
            removeLead();
            Object[] both = {"restore", backups, "--job", "lead", "--job", "next"};
            assertThat(teams.run(both).err()).contains("job resume next");
            teams.run("job", "resume", "next").json();
            teams.run(both).json();
            Teams.add(client.job("lead"), "eve", 1);
            awaitSum("next_heard", "eve", 1);

            removeLead();
            assertThat(teams.run("restore", backups, "--job", "lead").err()).contains("--accept-repeats next");
            assertThat(teams.listed("lead").isMissingNode()).isTrue();
            teams.deploy("lead", "--param", "reports=3600").json();
            String skip = teams.awaitSkipAdvice("lead_seen");
            teams.run("job", "deploy", "--name", "next", "--param", skip).json();
            Futures.await(client.refresh());
            await("the parameter is used up")
                    .atMost(Teams.PATIENCE)
                    .until(() -> !skip.endsWith(
                            "=" + Futures.await(client.job("next").position("lead_seen", Feed.STREAM))));
            teams.run("restore", backups, "--job", "lead", "--accept-repeats", "next")
                    .json();
            Teams.add(client.job("lead"), "bob", 1);
            awaitSum("next_heard", "bob", 1);
            assertThat(Teams.sums(client, "next_heard")).containsEntry("ann", 2L);

            noFollowerIsRestoredAheadOfItsUpstream(backups);
            erasesACopyWhoseUpstreamIsRemovedMeanwhile();
        }
    }

    private void noFollowerIsRestoredAheadOfItsUpstream(Path older) {
        Path newer = folder.resolve("newer");
        teams.run("backup", newer).json();
        teams.run("job", "remove", "next").json();
        removeLead();
        teams.run("restore", older, "--job", "lead").json();

        assertThat(teams.run("restore", newer, "--job", "next").err()).contains("--accept-repeats next");
        assertThat(teams.listed("next").isMissingNode()).isTrue();
        teams.run("restore", older, "--job", "next").json();
    }

    /** The follower is paused, and its copy lacks the table's last change. */
    private void erasesACopyWhoseUpstreamIsRemovedMeanwhile() {
        Futures.await(client.refresh());
        client.erase(List.of(RowKey.of("lead", "ann")));
        assertThat(Teams.sums(client, "next_copy")).containsKey("ann");

        removeLead();
        teams.run("job", "resume", "next").json();

        await().atMost(Teams.PATIENCE)
                .until(() -> Teams.sums(client, "next_copy").isEmpty());
    }

    /** The job "early" was deployed before its upstream, so the restore lets it go first. Its copy's feed cannot start yet. */
    private void noFollowerRunsOnItsRestoredCopy(Path backups, long backedUpLead) {
        var restore = CompletableFuture.supplyAsync(() -> teams.run("restore", backups));
        await().atMost(Teams.PATIENCE)
                .pollInterval(Duration.ofMillis(20))
                .ignoreExceptionsInstanceOf(TidetableException.class)
                .until(() -> {
                    Futures.await(client.refresh());
                    Tidetable early = client.job("early");
                    Futures.await(early.refresh());
                    return early.hasTable("early_copy")
                            && earlyCopy().isPresent()
                            && early.admin().job().job().restoring().isEmpty();
                });
        FeedPosition first = earlyCopy().orElseThrow();
        Futures.await(client.job("early").refresh());
        Feeds feeds = client.job("early").map().catalog().feeds();
        assertThat(restore.join().err()).contains("job resume next");

        assertThat(first)
                .as("the copy, once its job runs")
                .matches(
                        at -> !at.isLevel(feeds.filling("early_copy").orElseThrow(), feeds)
                                || at.origin().cluster() != backedUpLead,
                        "keeps the gate closed, or is loaded again");
        awaitSum("early_heard", "ann", 2);
        await().atMost(Teams.PATIENCE).until(() -> earlyCopy().orElseThrow().whole());
    }

    private Optional<FeedPosition> earlyCopy() {
        return FeedPosition.of(Futures.await(client.job("early").stream(Feed.PREFIX + "early_copy", Feed.STREAM))
                .state()
                .bytes());
    }

    private void removeLead() {
        teams.run("job", "remove", "lead").json();
    }

    /** The rows take more than one batch. */
    private void startsFromASnapshot() throws IOException {
        Path rows = Files.write(
                folder.resolve("rows.jsonl"),
                IntStream.range(0, 8000)
                        .mapToObj(row -> "{\"key\": \"%01000d\", \"row\": {\"sum\": %d}}".formatted(row, row))
                        .toList());
        teams.run("import", "lead", rows).json();
        teams.deploy("next", "--param", "follows=lead").json();
        String last = "%01000d".formatted(7999);
        Teams.add(client.job("next"), last, 1);
        assertThat(Teams.sums(client, "next_looks")).containsEntry(last, 7999L);
        assertThat(Teams.sums(client, "next_copy")).hasSize(8000).isEqualTo(Teams.sums(client, "lead"));
        assertThat(teams.run("import", "next_copy", rows).error()).contains("only its feed can write it");
        Files.writeString(rows, "{\"key\": \"quiet\", \"row\": {\"sum\": 3}}");
        teams.run("import", "lead", rows, "--no-changes").json();
        awaitSum("next_copy", "quiet", 3);
    }

    private void refusesCyclesAndWrites() {
        assertThat(teams.run("update", "next_copy", "x", "--set", "sum=1").error())
                .contains("only its feed can write it");
        teams.deploy("next", "--param", "reports=" + KEPT_SECONDS).json();
        assertThat(teams.deploy("lead", "--param", "follows=next").error()).contains("no cycle");
    }

    private void erasesTheCopyToo() throws IOException {
        String key = "a-person-to-forget";
        Teams.add(client.job("lead"), key, 1);
        awaitSum("next_copy", key, 1);
        assertThat(teams.filesWith(key)).anyMatch(file -> file.toString().contains("-next/"));
        assertThat(teams.run("erase", "next_copy", key).error()).contains("is a copy of 'lead'");
        teams.run("erase", "lead,next_heard", key).json();
        assertThat(teams.filesWith(key)).isEmpty();
    }

    private void purgesAJobWhoseTablesAreNotNamed() throws IOException {
        String key = "only-in-the-history";
        Teams.add(client.job("lead"), key, 1);
        awaitSum("next_heard", key, 1);
        client.session().update(Update.of("lead", key).delete());
        teams.run("erase", "next_heard", key).json();
        assertThat(teams.filesWith(key)).isEmpty();
    }

    private void reloadsOrWaitsAfterAGap() {
        teams.run("job", "pause", "next").json();
        Teams.add(client.job("lead"), "missed", 5);
        teams.run("update", "lead", "%01000d".formatted(0), "--delete").json();
        for (String output : List.of("lead_seen", "lead_feed"))
            await().atMost(Teams.PATIENCE)
                    .until(() -> client.readOutput(output, OutputCursor.oldest(), 1, Duration.ZERO)
                            .records()
                            .isEmpty());
        teams.run("job", "resume", "next").json();

        awaitSum("next_copy", "missed", 5);
        await().atMost(Teams.PATIENCE)
                .until(() -> Teams.sums(client, "next_copy").equals(Teams.sums(client, "lead")));
        String skip = teams.awaitSkipAdvice("lead_seen");
        assertThat(teams.listed("next").get("stale").asBoolean()).isTrue();
        teams.run("job", "deploy", "--name", "next", "--param", skip).json();
        Teams.add(client.job("lead"), "later", 2);
        awaitSum("next_heard", "later", 2);
        assertThat(Teams.sums(client, "next_heard")).containsOnlyKeys("later");
        teams.awaitHealthy();
    }

    private void isStaleWithoutItsUpstream() throws IOException {
        List<ProcessHandle> processes = teams.processesOf("lead");
        assertThat(processes).hasSize(5);
        teams.run("job", "remove", "lead").json();
        Teams.awaitEnd(processes);
        assertThat(teams.filesWith("")).noneMatch(file -> file.toString().contains("-lead/"));
        await().atMost(Teams.PATIENCE)
                .until(() -> client.session().get("next_copy", "later").stale());

        // The new job gets the ports of the removed one, and a client that knew that one finds it.
        teams.deploy("lead", "--param", "reports=" + KEPT_SECONDS).json();
        client.session().update(Update.of("lead", "anew").set("sum", 1));
        awaitSum("next_copy", "anew", 1);
        assertThat(Teams.sums(client, "next_copy")).containsOnlyKeys("anew");
    }

    private void awaitSum(String table, String key, long sum) {
        await().atMost(Teams.PATIENCE)
                .untilAsserted(
                        () -> assertThat(client.session().get(table, key).row()).hasToString("{\"sum\":" + sum + "}"));
    }
}
