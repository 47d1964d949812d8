package io.tidetable.bench.drive;

import io.tidetable.bench.gateway.Dialect;
import io.tidetable.bench.load.Schedule;
import io.tidetable.bench.load.Target;
import io.tidetable.bench.measure.Meter;
import io.tidetable.bench.measure.Timing;
import io.tidetable.client.ReadResult;
import io.tidetable.client.RowKey;
import org.jspecify.annotations.Nullable;

/** One reader or moderator. It lives on the event loop of its connections. */
abstract class Caller {
    /** Lets a caller that has fallen behind catch up without starving the answers on its loop. */
    private static final int MAX_PER_TICK = 256;

    final Run run;
    private final Schedule schedule;
    private final int turn;
    private final int callers;
    private long next;
    private long highestEpoch;
    private int unanswered;

    /** It sends one turn of the schedule in every {@code callers}, starting with turn {@code index}. */
    Caller(Run run, Schedule schedule, int index, int callers) {
        this.run = run;
        this.schedule = schedule;
        this.turn = run.plan().clients().turn();
        this.callers = callers;
        this.next = (long) index * turn;
    }

    /** Sends the share's request of that number, and calls {@link #finished} once it is settled. */
    abstract void send(long number, long dueNanos);

    /** Called after the requests of each tick. */
    void flush() {}

    final void finished() {
        unanswered--;
    }

    /** Sends what is due, whether or not earlier requests were answered. Returns whether all its work is done. */
    final boolean tick() {
        long now = run.clock.nanos();
        for (int sent = 0; sent < MAX_PER_TICK && next < schedule.total(); sent++) {
            long due = schedule.dueNanos(next);
            if (due > now) break;
            if (sent == 0) run.meter.time(Timing.SEND_DELAY, due, now - due);
            unanswered++;
            send(next, due);
            next += (next + 1) % turn == 0 ? 1 + (long) (callers - 1) * turn : 1;
        }
        flush();
        return next >= schedule.total() && unanswered == 0;
    }

    final long highestEpoch() {
        return highestEpoch;
    }

    /**
     * Takes a read's answer, and returns how long it counts as having taken.
     *
     * @param leastEpoch what the session had seen or written before the read was sent (P4)
     */
    final long judgeRead(Target target, @Nullable ReadResult result, long leastEpoch, long dueNanos, long sentMillis) {
        long now = run.clock.nanos();
        long slow = Math.max(now - dueNanos, Meter.SLOW_NANOS);
        if (result == null) return slow;
        // A plain Redis read states no epoch, and is refused if it is stale.
        if (result.epoch() == Dialect.NO_EPOCH) return result.stale() ? slow : now - dueNanos;
        if (result.epoch() < leastEpoch)
            run.brokenPromises.add(
                    () -> "a read of " + target + " showed epoch " + result.epoch() + " to a session at " + leastEpoch);
        highestEpoch = Math.max(highestEpoch, result.epoch());
        run.watch.read(result.epoch(), result.stale(), sentMillis, now / 1_000_000);
        return result.stale() && !run.plan().faults() ? slow : now - dueNanos;
    }

    final void sample(Target target, ReadResult result) {
        run.sample(target, result.epoch(), result.row());
    }

    static RowKey rowKey(Target target) {
        return RowKey.of(target.side().table(), target.key());
    }
}
