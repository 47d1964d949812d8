package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Changes;
import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Restoring;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.catalog.Deadlines;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rows that arrive whole, from a backup or an import, in a job that acts on expiries and timers. */
class RestoringTest {
    private static final JobSpec RESTORING = new JobSpec(new byte[0], List.of(new Restoring("id", 0, 0).toParameter()));

    /** Counts under each key how often its session has expired, and how often its alarm has rung. */
    private static void counting(JobBuilder job) {
        Table sessions = job.table("sessions").expireAfter(Duration.ofSeconds(2));
        sessions.integer("visits");
        Table alarms = job.table("alarms");
        Timer due = alarms.timer("due");
        Table counts = job.table("counts");
        IntegerField expired = counts.integer("expired");
        IntegerField rung = counts.integer("rung");
        due.onFire("ring", (timer, _, context) -> context.emit(timer))
                .keyBy(due.key())
                .fold("count_rings", counts, (_, row, _) -> row.add(rung, 1));
        Changes changes = sessions.changes();
        changes.filter(change -> change.get(changes.cause()) == Changes.Cause.EXPIRY)
                .keyBy(changes.key())
                .fold("count_expiries", counts, (_, row, _) -> row.add(expired, 1));
    }

    @Test
    void whatFallsDueDuringARestoreWaitsUntilAllIsLoaded() {
        try (Rig rig = new Rig(RestoringTest::counting, 2, 1)) {
            rig.catalog = rig.engine.describe(RESTORING, rig.catalog);
            rig.program = rig.engine.load(RESTORING, rig.catalog, rig.rows.length);
            restore(rig, "sessions", "a", 500L, 1L);
            restore(rig, "alarms", "a", Deadlines.NEVER, 500L);
            restore(rig, "counts", "a", Deadlines.NEVER, 10L, 20L);
            rig.deploy(RestoringTest::counting);
            for (int epoch = 0; epoch < 3; epoch++) rig.commit();
            rig.recoverAll();
            assertThat(rig.read("counts", "a")).containsExactly(11L, 21L);
        }
    }

    @Test
    void anImportOverAnExpiredRowLeavesItsExpiryReported() {
        try (Rig rig = new Rig(RestoringTest::counting, 1, 1)) {
            byte[][] rows = new byte[1000][];
            for (int i = 0; i < rows.length; i++) rows[i] = Packing.pack("k" + i, 1L);
            rig.send("import:sessions", rows).commit();
            rig.commit();
            rig.send("import:sessions", rows).commit();
            rig.commit();
            assertThat(rig.scan("counts", rig.committed).values())
                    .hasSize(rows.length)
                    .containsOnly(List.of(1L, 0L));
        }
    }

    private static void restore(Rig rig, String table, Object... keyDeadlineAndFields) {
        byte[] row = Packing.pack(keyDeadlineAndFields);
        rig.send("import:" + table, BatchKind.DATED_ROWS, row);
        for (int epoch = 0; epoch < 3; epoch++) rig.commit();
    }
}
