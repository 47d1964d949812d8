package io.tidetable.system.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.backup.save.JobSaver;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.catalog.Deadlines;
import io.tidetable.wire.jobs.JobDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A backup has the expired rows that its own job had yet to report, whatever is deployed while it is copied. */
@Timeout(180)
class DeployDuringBackupTest {
    /** So many that the sweeper needs 128 epochs to report all their expiries. */
    private static final int SESSIONS = 9000;

    /** Sessions last a second. Their changes are counted unless {@code watched} is 0. */
    public static final class Sessions implements Job {
        @Override
        public void define(JobBuilder job) {
            var sessions = job.table("sessions").expireAfter(Duration.ofSeconds(1));
            sessions.integer("seen");
            var counts = job.table("counts");
            var times = counts.integer("times");
            if (job.intParameter("watched", 1) == 0) return;
            var changes = sessions.changes();
            changes.keyBy(changes.key()).fold("count", counts, (_, row, _) -> row.add(times, 1));
        }
    }

    /** Sessions last a second, and have an index unless {@code watched} is 0. Only an index waits for the sweeper to report an expiry. */
    public static final class IndexedSessions implements Job {
        @Override
        public void define(JobBuilder job) {
            var sessions = job.table("sessions").expireAfter(Duration.ofSeconds(1));
            var name = sessions.string("name");
            if (job.intParameter("watched", 1) != 0) sessions.index(name);
        }
    }

    @Test
    void aSnapshotKeepsItsUnreportedExpiries(@TempDir Path folder) throws IOException, InterruptedException {
        Path jar = LedgerJob.writeJar(IndexedSessions.class, folder.resolve("job.jar"));
        var options = LocalCluster.Options.DEFAULTS.with("partitions", 2).with("job", jar);
        try (var cluster = LocalCluster.start(folder.resolve("cluster"), options);
                Tidetable client = Tidetable.connect(cluster.clientOptions().withTimeout(Duration.ofMinutes(2)))) {
            var batch = new EventBatch(client.source("import:sessions"));
            for (int user = 0; user < SESSIONS; user++)
                batch.setString(0, "u" + user)
                        .setString(batch.source().field("name"), "u" + user)
                        .endEvent();
            Futures.await(client.send("loader", 0, batch));
            while (client.withSnapshot(DeployDuringBackupTest::liveRows) > 0) Thread.sleep(200);

            try (Snapshot snapshot = client.snapshot()) {
                long unreported = backedUpRows(snapshot);
                assertThat(unreported).isPositive();
                Run.on(cluster, "job", "deploy", jar, "--param", "watched=0").json();
                assertThat(backedUpRows(snapshot)).isEqualTo(unreported);
            }
        }
    }

    @Test
    void aRowThatExpiresAfterTheSnapshotIsLiveAtItsClock(@TempDir Path folder)
            throws IOException, InterruptedException {
        Path jar = LedgerJob.writeJar(Sessions.class, folder.resolve("job.jar"));
        var options = LocalCluster.Options.DEFAULTS.with("partitions", 2).with("job", jar);
        try (var cluster = LocalCluster.start(folder.resolve("cluster"), options);
                Tidetable client = Tidetable.connect(cluster.clientOptions().withTimeout(Duration.ofMinutes(2)));
                Snapshot snapshot = withALiveRow(client)) {
            while (client.withSnapshot(DeployDuringBackupTest::liveRows) > 0) Thread.sleep(100);

            long batchMillis = JobSaver.clock(snapshot, cluster.clientOptions(), JobDirectory.MAIN)
                    .batchMillis();
            LongAccumulator deadline = new LongAccumulator(Math::max, 0);
            snapshot.scanWithDeadlines(
                    "sessions",
                    2,
                    page -> page.forEach((_, row) -> deadline.accumulate(row.getLong(Deadlines.FIELD.name()))));
            assertThat(deadline.get() - batchMillis).isBetween(1L, 1000L);

            cluster.stop();
            cluster.revive();
            while (client.status().join().recentEpochs().isEmpty()) Thread.sleep(100);
            assertThatThrownBy(() -> JobSaver.clock(snapshot, cluster.clientOptions(), JobDirectory.MAIN))
                    .as("a new controller does not know the epoch's time, so the backup needs a new snapshot")
                    .isInstanceOfSatisfying(
                            RefusedException.class, e -> assertThat(e.reason()).isEqualTo(Refusal.EPOCH_GONE));
        }
    }

    private static Snapshot withALiveRow(Tidetable client) {
        for (int offset = 0; ; offset++) {
            var batch = new EventBatch(client.source("import:sessions"));
            batch.setString(0, "user").endEvent();
            Futures.await(client.send("loader", offset, batch));
            Snapshot snapshot = client.snapshot();
            if (liveRows(snapshot) > 0) return snapshot;
            snapshot.close();
        }
    }

    private static long liveRows(Snapshot snapshot) {
        LongAdder rows = new LongAdder();
        snapshot.scan("sessions", 2, page -> page.forEach((_, _) -> rows.increment()));
        return rows.sum();
    }

    private static long backedUpRows(Snapshot snapshot) {
        LongAdder rows = new LongAdder();
        snapshot.scanWithDeadlines("sessions", 2, page -> page.forEach((_, _) -> rows.increment()));
        return rows.sum();
    }
}
