package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Table;
import io.tidetable.system.backup.Fixtures;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A derived table from a backup counts rows that may have expired since. No order of imports leaves it too high unasked. */
@Timeout(240)
class ImportedExpiriesTest {
    private static final String COUNT = "{\"key\": \"ann\", \"row\": {\"live\": 1}}";

    /** Counts the live rows of "passes" in "holders", or as a follower those of its copy in "watchers". */
    public static final class Passes implements Job {
        @Override
        public void define(JobBuilder job) {
            boolean follows = job.intParameter("follows", 0) == 1;
            Table passes =
                    follows ? job.copyOf("passes", "seen") : job.table("passes").expireAfter(Duration.ofHours(1));
            var level = passes.integer("level");
            if (!follows) passes.publish(Duration.ofMinutes(5), level);
            var counts = job.table(follows ? "watchers" : "holders");
            var live = counts.integer("live");
            var changes = passes.changes();
            changes.keyBy(changes.key()).fold("count", counts, (change, row, _) -> {
                if (change.get(changes.exists())) row.add(live, 1);
                if (change.get(changes.existed())) row.add(live, -1);
            });
        }
    }

    @TempDir
    static Path folder;

    private static LocalCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        Path jar = LedgerJob.writeJar(Passes.class, folder.resolve("job.jar"));
        cluster = LocalCluster.start(
                folder.resolve("cluster"),
                LocalCluster.Options.DEFAULTS
                        .with("partitions", 4)
                        .with("job", jar)
                        .with("memory-limit", "4GiB"));
        Run.on(cluster, "job", "deploy", jar, "--name=follower", "--partitions=4", "--param=follows=1")
                .json();
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aDerivedTableIsNotImportedBesideRowsThatHaveExpired() throws IOException {
        long now = System.currentTimeMillis();
        Path live = pass("\"expires_ms\": " + (now + 600_000));
        Path gone = pass("\"expires_ms\": " + (now - 1));
        load("passes", live, "--no-changes").json();
        load("holders", file(COUNT)).json();
        load("watchers", file(COUNT)).json();

        assertThat(load("passes", gone, "--no-changes").error())
                .contains("1 rows have expired", "Nothing was sent", "--restart-lifetimes");
        Path unreported = pass("\"expires_ms\": 1, \"expired\": true");
        assertThat(load("passes", unreported, "--no-changes", "--restart-lifetimes")
                        .error())
                .contains("\"expired\": true");
        load("passes", gone, "--no-changes", "--restart-lifetimes").json();
        load("holders", file(COUNT)).json();

        load("passes", gone, "--changes").json();
        load("passes", live, "--changes").json();
        Path more = file(COUNT.replace('1', '2'));
        assertThat(load("holders", more).error()).contains("'passes'", "Nothing was sent", "--ignore-expiries");
        assertThat(load("watchers", more).error()).contains("'passes'", "Nothing was sent");
        assertThat(Fixtures.export(cluster, folder, "holders")).singleElement().hasToString(COUNT.replace(" ", ""));
        load("holders", more, "--ignore-expiries").json();
    }

    private static Run load(Object... arguments) {
        return Run.on(
                cluster,
                Stream.concat(Stream.of("import"), Stream.of(arguments)).toArray());
    }

    private static Path pass(String expiry) throws IOException {
        return file("{\"key\": \"ann\", " + expiry + ", \"row\": {}}");
    }

    private static Path file(String text) throws IOException {
        return Files.writeString(Files.createTempFile(folder, "rows", ".jsonl"), text + "\n");
    }
}
