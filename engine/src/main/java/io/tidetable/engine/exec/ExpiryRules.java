package io.tidetable.engine.exec;

import io.tidetable.core.spi.engine.Rows;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.store.Partition;
import io.tidetable.engine.store.timer.UnfiredTimers;
import java.util.List;
import java.util.stream.IntStream;

/** Which rows one version of a job keeps past their deadlines. It holds none of the job's classes. */
final class ExpiryRules {
    private final long[] reportedAfter;
    private final List<UnfiredTimers> unfired;

    ExpiryRules(Plan plan, List<UnfiredTimers> unfired) {
        this.unfired = unfired;
        reportedAfter = IntStream.range(0, plan.tables().size())
                .mapToLong(plan::reportedAfter)
                .toArray();
    }

    /** A later job's table has none. */
    UnfiredTimers unfired(int table) {
        return table < unfired.size() ? unfired.get(table) : UnfiredTimers.NONE;
    }

    void sweep(Rows rows, long timeMillis) {
        ((Partition) rows).sweeps.sweepAll(timeMillis, true, this::reportedAfter, this::unfired);
    }

    void sweepQuiet(Rows rows, long epoch, long timeMillis) {
        ((Partition) rows).sweepQuiet(epoch, timeMillis, this::reportedAfter, this::unfired);
    }

    void noteExpired(Rows rows, long epoch, long timeMillis) {
        ((Partition) rows).sweeps.noteExpired(epoch, timeMillis, this::reportedAfter, this::unfired);
    }

    private long reportedAfter(int table) {
        return table < reportedAfter.length ? reportedAfter[table] : Long.MAX_VALUE;
    }
}
