package io.tidetable.core.controller.view;

import io.tidetable.core.spi.engine.StageWork;
import io.tidetable.wire.view.JobView;
import java.util.concurrent.TimeUnit;

/** One stage's totals, and whether it is failing: it has failed on several records in a row, and has lately succeeded on no node. */
final class StageHealth {
    /** Fewer failures in a row are taken for bad records, and not for a bad stage. */
    private static final int FAILURES_IN_A_ROW = 10;

    /** One node may see only a bad key's records, so the other nodes get this many intervals to report a success. */
    private static final int INTERVALS_WITHOUT_SUCCESS = 4;

    /** A stage that gets no more records cannot succeed again, and must not keep the cluster unhealthy for ever. */
    private static final long FORGOTTEN_NANOS = TimeUnit.MINUTES.toNanos(1);

    private StageWork total;
    private long failuresInARow;
    private long firstFailedNanos;
    private long lastFailedNanos;

    StageHealth(String stage) {
        total = new StageWork(0, stage, 0, 0, 0);
    }

    void add(StageWork work, long now) {
        if (work.jobVersion() > total.jobVersion()) failuresInARow = 0;
        total = total.plus(work);
        if (work.jobVersion() < total.jobVersion()) return;
        if (work.records() > work.deadLetters()) {
            failuresInARow = 0;
        } else if (work.deadLetters() > 0) {
            if (failuresInARow == 0) firstFailedNanos = now;
            failuresInARow += work.deadLetters();
            lastFailedNanos = now;
        }
    }

    boolean isFailing(int jobVersion, long intervalNanos, long now) {
        return total.jobVersion() == jobVersion
                && failuresInARow >= FAILURES_IN_A_ROW
                && now - firstFailedNanos > INTERVALS_WITHOUT_SUCCESS * intervalNanos
                && now - lastFailedNanos < FORGOTTEN_NANOS;
    }

    JobView.Stage view(boolean failing) {
        return new JobView.Stage(
                total.stage(),
                total.records(),
                TimeUnit.NANOSECONDS.toMillis(total.busyNanos()),
                total.deadLetters(),
                failing);
    }
}
