package io.tidetable.engine.run;

import io.tidetable.engine.job.Timing;
import io.tidetable.engine.table.TimerQueue;
import java.util.List;

/** One partition's timer queues in a live epoch, and its share of the epoch's budget. */
final class TaskTimers {
    private static final int STEPS_AT_A_TIME = 64;

    final EpochTimers epoch;

    private final List<TimerQueue> queues;
    private final long timeMillis;
    private long steps;

    TaskTimers(EpochTimers epoch, Timing timing, TaskState task) {
        this.epoch = epoch;
        timeMillis = task.timeMillis;
        queues = timing.timers().stream()
                .map(timer -> task.partition.timerQueue(timer.table(), timer.field()))
                .toList();
    }

    TimerQueue queue(Timing.Timer timer) {
        return queues.get(timer.number());
    }

    /**
     * Gives one kind of work its own share, so that a burst of another cannot starve it.
     *
     * @param inflow how much such work has lately been made. The share grows by that, so a steady flow never outruns it.
     */
    void renew(long inflow) {
        steps = epoch.stepsPerTask + inflow;
    }

    /** Whether the budget has room for one more look at a row or one more fold. */
    boolean step() {
        if (steps == 0 && epoch.takeSpare(STEPS_AT_A_TIME)) steps = STEPS_AT_A_TIME;
        if (steps == 0) return false;
        steps--;
        return true;
    }

    /** Passes on the rows that are due by then, earliest first, as far as the budget goes. */
    void takeDue(Timing.Timer timer, long time, TimerQueue.Due due) {
        TimerQueue queue = queue(timer);
        renew(queue.latelyAdded());
        while (queue.hasDue(time) && step()) queue.takeFirst(timeMillis, due);
        if (queue.hasDue(time)) epoch.leftOver(time - Math.max(0, queue.earliest()));
    }
}
