package io.tidetable.engine.run;

import io.tidetable.core.port.Allowance;
import io.tidetable.core.port.EpochRun;
import io.tidetable.core.port.SourceClock;
import io.tidetable.core.port.TimeNews;
import io.tidetable.engine.job.Plan;
import io.tidetable.engine.job.Timing;
import io.tidetable.engine.table.UnfiredTimers;
import io.tidetable.wire.JobSpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * What the tasks of one epoch on one node share about time: the event times, and a budget that spreads a burst of timers
 * over epochs. Half the budget is dealt out evenly, so that no partition starves. The other half goes to whichever asks first.
 */
final class EpochTimers {
    /** The steps in each half. Both together take some 50 ms of one core, and a standby takes about as long again. */
    private static final int STEPS = 32_768;

    /** How far behind an event time must be, beyond its lateness, for the status to say so. */
    private static final long WORTH_TELLING_MILLIS = 60_000;

    private static final int DEAD_LETTERS = 0;

    final EventTimes eventTimes;
    final long stepsPerTask;
    final LongAdder fired = new LongAdder();
    final LongAdder waitingBytes = new LongAdder();

    /** Set before the first round. */
    TimeNews news = TimeNews.NONE;

    /** Set in the first round, by the task that has the clocks. */
    volatile List<EpochRun.StreamHash> ahead = List.of();

    volatile List<EpochRun.StreamHash> slowest = List.of();

    volatile List<SourceClock> clocks = List.of();

    volatile boolean keyCrowded;

    private volatile boolean keepsDeadLetters;

    /** For the keys that are taken from timers' queues, and for what stages in event time then fold. Set before the first round. */
    Ration dueKeys = new Ration(Allowance.UNLIMITED);

    Ration sequenced = dueKeys;

    private final Plan plan;
    private final Set<String> stranded = new ConcurrentSkipListSet<>();
    private final int[] heldTables;
    private final Set<Integer> heldTablesWithRows = new ConcurrentSkipListSet<>();
    private final AtomicLong spareSteps;
    private final LongAccumulator overdueMillis = new LongAccumulator(Math::max, 0);

    EpochTimers(Plan plan, int tasks) {
        this.plan = plan;
        eventTimes = new EventTimes(plan.version(), plan.timing());
        heldTables =
                IntStream.range(0, plan.tables().size()).filter(plan::isHeld).toArray();
        spareSteps = new AtomicLong(STEPS);
        stepsPerTask = Math.ceilDiv(STEPS, Math.max(1, tasks));
    }

    /** For the partition's writer, before the epoch has swept or written a row. */
    void prepare(TaskState task, IntFunction<UnfiredTimers> unfired) {
        task.partition.keepTimersOf(plan.version());
        if (!plan.timing().unused()) task.timers = new TaskTimers(this, plan.timing(), task, unfired);
        for (Timing.Dropped dropped : plan.timing().dropped())
            if (task.partition.hasRows(dropped.table())) stranded.add(dropped.name());
    }

    /** For the partition's writer, after the last round. */
    void finish(TaskState task) {
        for (int table : heldTables) if (task.partition.hasRows(table)) heldTablesWithRows.add(table);
        if (eventTimes.now.length > 0 && task.partition.hasRows(DEAD_LETTERS)) keepsDeadLetters = true;
    }

    void limit(Allowance allowance) {
        dueKeys = new Ration(allowance);
        sequenced = new Ration(allowance);
    }

    boolean takeSpare(int steps) {
        return spareSteps.get() > 0 && spareSteps.addAndGet(-steps) >= 0;
    }

    /** A task has left work to the next epoch that had been due for so long. */
    void leftOver(long millis) {
        overdueMillis.accumulate(millis);
    }

    /** After the last round. */
    EpochRun.Timers report(long timeMillis) {
        List<String> notes = new ArrayList<>(0);
        if (plan.timing().paused())
            notes.add("no timer fires, because the job's parameter " + JobSpec.TIMERS_PAUSED + " is true");
        for (String table : stranded)
            notes.add(
                    "records wait in table '%s' for a stage that the job no longer has, and are not folded until it is back"
                            .formatted(table));
        for (int number = 0; number < eventTimes.now.length; number++) {
            Timing.Clock clock = plan.timing().clocks().get(number);
            long time = eventTimes.now[number];
            if (time > 0
                    && timeMillis - time - WORTH_TELLING_MILLIS > clock.row().latenessMillis())
                notes.add("the event time of source '%s' stands at %s, %d s behind batch time"
                        .formatted(clock.source(), Instant.ofEpochMilli(time), (timeMillis - time) / 1000));
        }
        return new EpochRun.Timers(
                fired.sum(),
                overdueMillis.get(),
                notes,
                new EpochRun.Waiting(waitingBytes.sum(), keyCrowded, ahead, slowest),
                clocks,
                keepsDeadLetters,
                List.copyOf(heldTablesWithRows));
    }
}
