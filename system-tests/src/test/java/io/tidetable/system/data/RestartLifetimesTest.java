package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.Backups;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code restore --restart-lifetimes} and {@code import}, of a backup that holds expired rows for the sake of their reports. */
@Timeout(480)
class RestartLifetimesTest {
    /** So many that the sweeper needs 128 epochs to report all their expiries. */
    private static final int EXPIRED = 9000;

    /** A mute lasts for {@code seconds}, and leaves a row in another table when it expires. That of "u0" has a timer. */
    public static final class Mutes implements Job {
        @Override
        public void define(JobBuilder job) {
            var reports = job.source("reports");
            var user = reports.key("user");
            var mutes = job.table("mutes").expireAfter(Duration.ofSeconds(job.intParameter("seconds", 1)));
            var review = mutes.timer("review_at");
            var muted = mutes.bool("muted");
            reports.keyBy(user).fold("mute", mutes, (report, row, context) -> {
                row.set(muted, true);
                if (report.get(user).equals("u0")) row.setTimer(review, context.timeMillis());
            });
            review.onFire("review", (_, _, _) -> {});
            // Only an index waits for the sweeper, so only this table's expired rows are sure to be in the backup.
            var names = job.table("names").expireAfter(Duration.ofSeconds(job.intParameter("seconds", 1)));
            var name = names.string("name");
            names.index(name);
            reports.keyBy(user).fold("name", names, (report, row, _) -> row.set(name, report, user));
            var lifted = job.table("lifted");
            var times = lifted.integer("times");
            var changes = mutes.changes();
            changes.filter(change -> !change.get(changes.exists()))
                    .keyBy(changes.key())
                    .fold("lift", lifted, (_, row, _) -> row.add(times, 1));
        }
    }

    @TempDir
    Path folder;

    @Test
    void rowsThatHadExpiredBeforeTheBackupStayGoneAndAreReported() throws IOException, InterruptedException {
        Path jar = LedgerJob.writeJar(Mutes.class, folder.resolve("job.jar"));
        var options = LocalCluster.Options.DEFAULTS.with("partitions", 2);
        Path backup = folder.resolve("backup");
        try (var first = LocalCluster.start(folder.resolve("first"), options.with("job", jar));
                Tidetable client = connect(first)) {
            Run.on(first, "job", "deploy", jar, "--param", "timers.paused=true").json();
            mute(client, 0, 1 + EXPIRED);
            while (pausedRows(client, "mutes") > 1 || rows(client, "names") > 0) Thread.sleep(200);
            Run.on(first, "job", "deploy", jar, "--param", "seconds=3600").json();
            mute(client, 1 + EXPIRED, 1);
            Run.on(first, "backup", backup).json();
        }
        try (var second = LocalCluster.start(folder.resolve("second"), options.with("interval", "100ms"))) {
            Run.on(second, "restore", backup, "--restart-lifetimes").json();
            try (Tidetable client = connect(second)) {
                assertThat(pausedRows(client, "mutes")).isEqualTo(2);
                assertThat(rows(client, "names")).isEqualTo(1);
                while (pausedRows(client, "lifted") < EXPIRED) Thread.sleep(200);
                Run.on(second, "job", "deploy", jar, "--drop-param", "timers.paused")
                        .json();
                mute(client, 2 + EXPIRED, 1);
                assertThat(rows(client, "mutes")).as("once the timer has fired").isEqualTo(3);

                Path copy = Backups.extracted(backup, "mutes");
                Run imported = Run.on(second, "import", "mutes", copy, "--restart-lifetimes");
                assertThat(imported.json().get("rows").asInt()).isEqualTo(2);
                assertThat(rows(client, "mutes")).as("after an import").isEqualTo(3);

                imported = Run.on(second, "import", "names", Backups.extracted(backup, "names"), "--restart-lifetimes");
                assertThat(imported.json().get("rows").asInt()).isEqualTo(1);
                assertThat(imported.err()).contains("had expired");
                assertThat(rows(client, "names")).as("after an import").isEqualTo(2);
            }
        }
    }

    private static Tidetable connect(LocalCluster cluster) throws IOException {
        return Tidetable.connect(cluster.clientOptions().withTimeout(Duration.ofMinutes(2)));
    }

    private static void mute(Tidetable client, int from, int count) {
        EventBatch batch = new EventBatch(client.source("reports"));
        for (int user = from; user < from + count; user++)
            batch.set(batch.source().field("user"), "u" + user).endEvent();
        Futures.await(client.send("feed", from, batch));
    }

    private static long rows(Tidetable client, String table) {
        return client.withSnapshot(snapshot -> rows(snapshot, table));
    }

    /** While timers are paused, the tables that they write are not whole. */
    private static long pausedRows(Tidetable client, String table) {
        return client.withSnapshot(snapshot -> rows(snapshot.asItStands(), table));
    }

    private static long rows(Snapshot snapshot, String table) {
        LongAdder rows = new LongAdder();
        snapshot.scan(table, 2, page -> page.forEach((_, _) -> rows.increment()));
        return rows.sum();
    }
}
