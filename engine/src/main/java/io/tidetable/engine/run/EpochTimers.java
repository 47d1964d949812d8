package io.tidetable.engine.run;

import io.tidetable.core.port.EpochRun;
import io.tidetable.engine.job.Plan;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/**
 * What the tasks of one epoch on one node share about time: the event times, and a budget that spreads a burst of timers
 * over epochs. Half the budget is dealt out evenly, so that no partition starves. The other half goes to whichever asks first.
 */
final class EpochTimers {
    /** Steps for each worker in each half: some 10 ms of work, and much the same for a standby. */
    private static final int STEPS_PER_WORKER = 16_384;

    final EventTimes eventTimes;
    final long stepsPerTask;
    final LongAdder fired = new LongAdder();

    private final Plan plan;
    private final AtomicLong spareSteps;
    private final LongAccumulator overdueMillis = new LongAccumulator(Math::max, 0);

    EpochTimers(Plan plan, int tasks, int workers) {
        this.plan = plan;
        eventTimes = new EventTimes(plan.version(), plan.timing().clocks().size());
        spareSteps = new AtomicLong((long) STEPS_PER_WORKER * workers);
        stepsPerTask = Math.ceilDiv(spareSteps.get(), Math.max(1, tasks));
    }

    /** For the partition's writer, before the epoch has written a row. */
    void prepare(TaskState task) {
        task.partition.keepTimersOf(plan.version());
        if (!plan.timing().unused()) task.timers = new TaskTimers(this, plan.timing(), task);
    }

    boolean takeSpare(int steps) {
        return spareSteps.get() > 0 && spareSteps.addAndGet(-steps) >= 0;
    }

    /** A task has left work to the next epoch that had been due for so long. */
    void leftOver(long millis) {
        overdueMillis.accumulate(millis);
    }

    EpochRun.Timers report() {
        return new EpochRun.Timers(fired.sum(), overdueMillis.get());
    }
}
