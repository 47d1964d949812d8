package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.RowKey;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.system.support.BriefOutputJob;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.wire.jobs.Feed;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class FeedStartTest {
    @Test
    void aFeedThatIsDeployedDuringAPauseSkipsNothingInSilence(@TempDir Path folder) throws IOException {
        Path jar = LedgerJob.writeJar(BriefOutputJob.class, folder.resolve("brief.jar"));
        try (Teams teams = Teams.start(folder.resolve("cluster"), options -> options)) {
            teams.run("job", "deploy", jar).json();
            anErasureGoesOnInTheFirstNamedJob(teams, jar);
            teams.run("job", "deploy", jar, "--name", "last", "--partitions", 8, "--param", "counts=nothing")
                    .json();
            anErasureWaitsForAJobThatBeginsToCopy(teams);
            anErasureAsksAboutATableThatGetsItsKeyLater(teams);
            anErasureRunsAgainInAJobThatBeginsToFollow(teams);
            anErasureWaitsForACopyThatHasMissedItsDelete(teams);
            teams.run("job", "pause", "down").json();
            try (Tidetable client = teams.connect()) {
                Teams.add(client, "before", 1);
            }
            teams.run("job", "deploy", "--name", "down", "--param", "follows=brief,lasting")
                    .json();
            try (Tidetable client = teams.connect()) {
                for (String output : List.of("brief", "lasting"))
                    await().atMost(Teams.PATIENCE)
                            .until(() -> Futures.await(client.job("down").position(output, Feed.STREAM)) > 0);
                teams.run("backup", folder.resolve("backups")).json();
                assertThat(unfedRecordsIn(folder.resolve("backups"))).contains("before");
                long erasure =
                        client.erase(List.of(RowKey.of("heard", "anyone"))).number();
                assertThat(client.erasure(erasure).waitsFor())
                        .as("the feeds have yet to bring the earlier records")
                        .anyMatch(cause -> cause.contains("paused or behind"));
                Teams.add(client, "during", 1);
                await().atMost(Teams.PATIENCE)
                        .until(() -> client.readOutput("brief", OutputCursor.oldest(), 1, Duration.ZERO)
                                .records()
                                .isEmpty());

                teams.run("job", "resume", "down").json();

                assertThat(teams.awaitSkipAdvice("brief")).isNotEmpty();
                await().atMost(Teams.PATIENCE)
                        .until(() -> Teams.sums(client, "heard"), Map.of("before", 1L, "during", 1L)::equals);
            }
        }
    }

    private static void anErasureGoesOnInTheFirstNamedJob(Teams teams, Path jar) throws IOException {
        try (Tidetable client = teams.connect()) {
            mark(client, "video");
            long erasure = client.erase(List.of(RowKey.of("marks", "video"))).number();

            teams.run("job", "deploy", jar, "--name", "down", "--partitions", 8, "--param", "follows=nothing")
                    .json();

            await().atMost(Teams.PATIENCE)
                    .untilAsserted(() -> assertThat(client.erasure(erasure).waitsFor())
                            .anyMatch(cause -> cause.contains("relayed") && cause.endsWith("(job down)")));
        }
    }

    /** The table's records that still wait, or its kept changes, may bring the key into that job's files. */
    private static void anErasureWaitsForAJobThatBeginsToCopy(Teams teams) throws IOException {
        try (Tidetable client = teams.connect()) {
            long erasure = client.erase(List.of(RowKey.of("marks", "video"))).number();
            assertThat(client.erasure(erasure).waitsFor()).noneMatch(cause -> cause.endsWith("(job last)"));

            teams.run("job", "deploy", "--name", "last", "--param", "counts=copies")
                    .json();

            await().atMost(Teams.PATIENCE)
                    .untilAsserted(() -> assertThat(client.erasure(erasure).waitsFor())
                            .anyMatch(cause -> cause.contains("from job main") && cause.endsWith("(job last)")));
        }
    }

    private static void anErasureAsksAboutATableThatGetsItsKeyLater(Teams teams) throws IOException {
        try (Tidetable client = teams.connect()) {
            mark(client, "person");
            mark(client, "video");
            long ofPerson = client.erase(List.of(RowKey.of("marks", "person"))).number();
            long ofVideo = client.erase(List.of(RowKey.of("marks", "video"))).number();

            teams.run("job", "deploy", "--name", "last", "--param", "counts=copies,relayed")
                    .json();

            for (long erasure : List.of(ofPerson, ofVideo))
                await().atMost(Teams.PATIENCE)
                        .until(() -> client.erasure(erasure).undecided(), List.of("last")::equals);
            assertThat(teams.run("erase", "--resume", ofPerson).err()).contains("erase last KEYS --resume " + ofPerson);
            teams.run("erase", "last", "person", "--resume", ofPerson, "--no-wait")
                    .json();
            teams.run("erase", "--resume", ofVideo, "--spare", "last", "--no-wait")
                    .json();

            assertThat(Teams.sums(client, "last")).containsOnlyKeys("video");
            assertThat(client.erasure(ofVideo).undecided()).isEmpty();
            assertThat(client.erasure(ofPerson).undecided()).isEmpty();
            assertThat(client.erasure(ofPerson).waitsFor()).anyMatch(cause -> cause.endsWith("of table 'last'"));
        }
    }

    private static void anErasureRunsAgainInAJobThatBeginsToFollow(Teams teams) throws IOException {
        try (Tidetable client = teams.connect()) {
            mark(client, "erased");
            mark(client, "kept");
            await().atMost(Teams.PATIENCE)
                    .until(() -> Teams.sums(client, "last").keySet().containsAll(List.of("erased", "kept")));
            client.erase(List.of(RowKey.of("last", "erased")));

            teams.run("job", "deploy", "--name", "last", "--param", "counts=copies,relayed,marked")
                    .json();

            await().atMost(Teams.PATIENCE)
                    .untilAsserted(() -> assertThat(Teams.sums(client, "last"))
                            .containsEntry("kept", 2L)
                            .doesNotContainKey("erased"));
        }
    }

    private static void mark(Tidetable client, String key) {
        client.session().update(Update.of("marks", key).set("sum", 1));
    }

    private static void anErasureWaitsForACopyThatHasMissedItsDelete(Teams teams) throws IOException {
        try (Tidetable client = teams.connect()) {
            RowKey note = RowKey.of("notes", "ann");
            client.session().update(Update.of(note).set("sum", 1));
            await().atMost(Teams.PATIENCE).until(() -> Teams.sums(client, "their_notes"), Map.of("ann", 1L)::equals);
            teams.run("job", "pause", "down").json();

            long erasure = client.erase(List.of(note)).number();
            assertThat(client.erasure(erasure).waitsFor()).anyMatch(cause -> cause.contains("paused or behind"));

            long ofOtherKey = client.erase(List.of(RowKey.of("notes", "bob"))).number();
            assertThat(client.erasure(ofOtherKey).waitsFor())
                    .as("neither the copy nor its table names that key")
                    .noneMatch(cause -> cause.contains("paused or behind"));

            teams.run("job", "resume", "down").json();
            await().atMost(Teams.PATIENCE)
                    .until(() ->
                            client.erasure(erasure).waitsFor().stream().noneMatch(cause -> cause.contains("paused")));
            assertThat(Teams.sums(client, "their_notes")).isEmpty();
        }
    }

    private static String unfedRecordsIn(Path backups) throws IOException {
        try (Stream<Path> files = Files.walk(backups);
                var unzipped =
                        new GZIPInputStream(Files.newInputStream(files.filter(file -> file.endsWith("unfed-lasting.gz"))
                                .findFirst()
                                .orElseThrow()))) {
            return new String(unzipped.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
