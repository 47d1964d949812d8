package io.tidetable.engine.task;

import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.spi.engine.TimeNews;
import io.tidetable.core.spi.engine.WatermarkPosition;
import io.tidetable.engine.plan.Downstream;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.store.timer.UnfiredTimers;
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
public final class EpochTimers {
    /** The steps in each half. Both together take some 50 ms of one core, and a standby takes about as long again. */
    private static final int STEPS = 32_768;

    /** How far behind a watermark must be, beyond its lateness, for the status to say so. */
    private static final long WORTH_TELLING_MILLIS = 60_000;

    /** What the node's walks over existing rows may take in one epoch. The partitions that ask first get it, so each takes long steps. */
    private static final int WALK_BYTES = 2 << 20;

    private static final int DEAD_LETTERS = 0;

    public final Watermarks watermarks;
    final long stepsPerTask;
    public final LongAdder fired = new LongAdder();
    public final LongAdder waitingBytes = new LongAdder();

    /** Set before the first round. */
    public TimeNews news = TimeNews.NONE;

    /** The cluster's interval, or 0 if nobody has said it. */
    public long intervalMillis;

    /** The batch time of the last epoch that committed. Set before the first round. */
    public long parentMillis = Long.MAX_VALUE;

    /** Set in the first round, by the task that has the clocks. */
    public volatile List<EpochRun.StreamHash> ahead = List.of();

    public volatile List<EpochRun.StreamHash> slowest = List.of();

    public volatile List<WatermarkPosition> clocks = List.of();

    /** The sources whose watermark waits for a silent stream, because another stream's dates may be wrong. */
    public final Set<String> doubtJump = new ConcurrentSkipListSet<>();

    public volatile List<EpochRun.ContestedJump> contested = List.of();

    public volatile boolean keyCrowded;

    private volatile boolean keepsDeadLetters;

    /** As in {@link ShuffleBudget}. Set before the first round. */
    public int lastDueRound = ShuffleBudget.ALL_ROUNDS;

    /** Whether a later round than that had due work. */
    public volatile boolean dueLeft;

    private final Plan plan;
    private final Set<String> stranded = new ConcurrentSkipListSet<>();
    private final int[] heldTables;
    private final Set<Integer> heldTablesWithRows = new ConcurrentSkipListSet<>();
    /** Guarded by itself. */
    private final Downstream unfinished;

    private final AtomicLong spareSteps;
    private final AtomicLong walkBytes = new AtomicLong(WALK_BYTES);
    private final LongAccumulator overdueMillis = new LongAccumulator(Math::max, 0);

    public EpochTimers(Plan plan, int tasks) {
        this.plan = plan;
        unfinished = new Downstream(plan);
        watermarks = new Watermarks(plan.version(), plan.timing());
        heldTables =
                IntStream.range(0, plan.tables().size()).filter(plan::isHeld).toArray();
        spareSteps = new AtomicLong(STEPS);
        stepsPerTask = Math.ceilDiv(STEPS, Math.max(1, tasks));
    }

    /** For the partition's writer, before the epoch has swept or written a row. */
    public void prepare(TaskState task, IntFunction<UnfiredTimers> unfired) {
        task.shared = this;
        task.partition.keepTimersOf(plan.version());
        if (!plan.timing().unused()) task.timers = new TaskTimers(this, plan.timing(), task, unfired);
        for (Timing.Dropped dropped : plan.timing().dropped())
            if (task.partition.hasRows(dropped.table())) stranded.add(dropped.name());
    }

    /** For the partition's writer, after the last round. */
    public void finish(TaskState task) {
        for (int table : heldTables) if (task.partition.hasRows(table)) heldTablesWithRows.add(table);
        if (watermarks.now.length > 0 && task.partition.hasRows(DEAD_LETTERS)) keepsDeadLetters = true;
    }

    /** Whether a walk over a table's rows may take one more step in that round. */
    boolean mayWalk(int round) {
        if (round > lastDueRound) dueLeft = true;
        return round <= lastDueRound && walkBytes.get() > 0;
    }

    void walked(long bytes) {
        walkBytes.addAndGet(-bytes);
    }

    boolean takeSpare(int steps) {
        return spareSteps.get() > 0 && spareSteps.addAndGet(-steps) >= 0;
    }

    /** A task has left work to the next epoch that had been due for so long. */
    public void leftOver(long millis) {
        overdueMillis.accumulate(millis);
    }

    /** P6: a task has left due firings of that timer, or the waiting records for which it stands, to a later epoch. */
    public void leftDue(Timing.Timer timer) {
        synchronized (unfinished) {
            unfinished.ofTimer(timer);
        }
    }

    /** P6: a task has left some of that flow's changes to a later epoch: expiries, or the rows from before the flow. */
    public void leftChanges(Watch watch) {
        synchronized (unfinished) {
            unfinished.ofSteps(watch.allSteps());
        }
    }

    private List<Integer> unfinishedTables() {
        synchronized (unfinished) {
            return unfinished.tables();
        }
    }

    /** After the last round. */
    public EpochRun.Timers report(long timeMillis) {
        List<String> notes = new ArrayList<>(0);
        if (plan.timing().paused())
            notes.add(
                    "no timer fires, because the job is paused or its parameter " + JobSpec.TIMERS_PAUSED + " is true");
        for (String table : stranded)
            notes.add(
                    "records wait in table '%s' for a stage that the job no longer has, and are not folded until it is back"
                            .formatted(table));
        for (String source : doubtJump)
            notes.add(
                    ("one stream of source '%s' has jumped far ahead in event time, as by a wrong time zone. The watermark waits"
                                    + " for the others until more events confirm the jump, or you close those streams")
                            .formatted(source));
        for (int number = 0; number < watermarks.now.length; number++) {
            Timing.Clock clock = plan.timing().clocks().get(number);
            long time = watermarks.now[number];
            if (watermarks.holdsOthersUnstarted(number))
                notes.add("source '%s' has no event time yet, so stages in event time wait for its first events"
                        .formatted(clock.source()));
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
                List.copyOf(heldTablesWithRows),
                new EpochRun.Delays(
                        unfinishedTables(), watermarks.blocked(plan.timing().clocks()), contested));
    }
}
