package io.tidetable.engine.guard;

import io.tidetable.core.spi.engine.StageWork;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.wire.catalog.UnnamedChanges;
import io.tidetable.wire.frame.Resent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** What one thread has done in each stage. It counts by the batch, and leaves replays out. */
public final class WorkCounts {
    /** The counts of one stage. */
    public static final class Counter {
        private final String stage;
        private long records;
        private long busyNanos;
        private long deadLetters;

        private Counter(String stage) {
            this.stage = stage;
        }

        public void ran(long batchRecords, long nanos) {
            records += batchRecords;
            busyNanos += nanos;
        }

        public void failed() {
            deadLetters++;
        }

        /** For a record that passes the stage without the job's code, and so must not look like a success. */
        public void leaveOutOne() {
            records--;
        }

        /** For a record that never gets to the fold, and so is in no batch. */
        public void failedToCombine() {
            records++;
            deadLetters++;
        }
    }

    private final int version;
    private final List<Counter> all = new ArrayList<>();
    private final int firstSource;
    private final int unknownSource;

    WorkCounts(Plan plan) {
        version = plan.version();
        for (Plan.Stage stage : plan.stages()) all.add(new Counter(stage.name()));
        firstSource = all.size();
        for (Plan.Inlet inlet : plan.inlets()) all.add(new Counter(Resent.READING + " " + inlet.name()));
        unknownSource = all.size();
        all.add(new Counter(Resent.READING));
    }

    public Counter of(Plan.Stage stage) {
        return all.get(stage.id());
    }

    /** For the steps between a source and its first shuffle. */
    public Counter ofSource(int source) {
        return all.get(source >= 0 && source < unknownSource - firstSource ? firstSource + source : unknownSource);
    }

    /** A new counter for the steps between a table's changes and their first shuffle. */
    public Counter add(Watch watch) {
        all.add(new Counter(UnnamedChanges.stage(watch.change().name())));
        return all.getLast();
    }

    void drainTo(Consumer<StageWork> totals) {
        for (Counter counter : all) {
            if (counter.records == 0 && counter.deadLetters == 0) continue;
            totals.accept(
                    new StageWork(version, counter.stage, counter.records, counter.busyNanos, counter.deadLetters));
            counter.records = counter.busyNanos = counter.deadLetters = 0;
        }
    }
}
