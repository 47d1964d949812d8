package io.tidetable.engine.task;

import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.store.timer.TimerQueue;
import io.tidetable.engine.store.timer.UnfiredTimers;
import io.tidetable.wire.Partitioning;
import java.util.List;
import java.util.function.IntFunction;

/** One partition's timer queues in a live epoch, and its share of the epoch's budget. */
public final class TaskTimers {
    private static final int STEPS_AT_A_TIME = 64;

    public final EpochTimers epoch;

    private final IntFunction<UnfiredTimers> unfired;
    private final TimerQueue[] queues;
    private final long[] earliestBefore;
    private final long timeMillis;
    private long steps;
    private boolean heldBack;

    TaskTimers(EpochTimers epoch, Timing timing, TaskState task, IntFunction<UnfiredTimers> unfired) {
        this.unfired = unfired;
        this.epoch = epoch;
        timeMillis = task.timeMillis;
        queues = new TimerQueue[timing.timers().size()];
        earliestBefore = new long[queues.length];
        for (int number = 0; number < queues.length; number++) {
            Timing.Timer timer = timing.timers().get(number);
            queues[number] = task.partition.timerQueue(timer.table(), timer.field());
            earliestBefore[number] = queues[number].earliest();
        }
    }

    public void startRound(int round) {
        heldBack = round > epoch.lastDueRound;
    }

    /** None of those timers is due before this. */
    public long earliest(List<Timing.Timer> timers) {
        long earliest = Long.MAX_VALUE;
        for (Timing.Timer timer : timers)
            earliest = Math.min(earliest, queue(timer).earliest());
        return earliest;
    }

    /** The same, as it was when the epoch began. */
    public long earliestBefore(List<Timing.Timer> timers) {
        long earliest = Long.MAX_VALUE;
        for (Timing.Timer timer : timers) earliest = Math.min(earliest, earliestBefore[timer.number()]);
        return earliest;
    }

    /**
     * Gives one kind of work its own share, so that a burst of another cannot starve it.
     *
     * @param inflow how much such work has lately been made. The share grows by that, so a steady flow never outruns it.
     */
    public void renew(long inflow) {
        steps = epoch.stepsPerTask + inflow;
    }

    /** Whether the budget has room for one more look at a row or one more fold. */
    public boolean step() {
        if (heldBack) {
            epoch.dueLeft = true;
            return false;
        }
        if (steps == 0 && epoch.takeSpare(STEPS_AT_A_TIME)) steps = STEPS_AT_A_TIME;
        if (steps == 0) return false;
        steps--;
        return true;
    }

    /** Adds the rows that are due by then, earliest first, as far as the budget goes. Each must fire or be {@link #putBack}.
     * Returns false if the budget ran out. */
    public boolean takeDue(Timing.Timer timer, long time, List<Firing> due) {
        TimerQueue queue = queue(timer);
        if (!queue.hasDue(time)) return true;
        renew(queue.latelyAdded());
        queue.warmDue(time);
        TimerQueue.Due keep = (key, length, set) -> due.add(new Firing(timer, Memory.read(key, length), set));
        while (queue.hasDue(time) && step()) queue.takeFirst(timeMillis, unfired.apply(timer.table()), keep);
        if (!leaveDue(timer, time)) return true;
        epoch.leftOver(time - Math.max(0, queue.earliest()));
        return false;
    }

    /** Leaves what is due by then to a later epoch, and returns whether there may be any. */
    public boolean leaveDue(Timing.Timer timer, long time) {
        boolean any = queue(timer).hasDue(time);
        if (any) epoch.leftDue(timer);
        return any;
    }

    /**
     * Gives a taken timer a hint again if it is still set, since a fold that only postponed it has made none.
     *
     * @param row open at its key
     * @return the time for which it is set, or 0
     */
    public long putBack(Firing taken, RowEditor row) {
        long time = row.timerAt(taken.timer().field());
        queue(taken.timer()).moved((int) Partitioning.hash(taken.key(), 0, taken.key().length), 0, time);
        return time;
    }

    private TimerQueue queue(Timing.Timer timer) {
        return queues[timer.number()];
    }
}
