package io.tidetable.gateway.limits;

import io.tidetable.net.transport.Transport;
import io.tidetable.net.transport.Turns;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Shares one network thread among the connections that send long pipelines. Together they have a few slices of their bytes decoded
 * in each turn, so the thread's other clients never wait behind more. The connection that has been served least goes first, so a short
 * pipeline overtakes long ones. The thread does not sleep while one waits. See journal/cheap-requests.md. Belongs to that thread.
 */
public final class FairShares {
    /** They hold about 300 reads, which is a millisecond of work. */
    static final int SLICES_PER_TURN = 4;

    /** Connections that have had so many slices take turns, so that new ones cannot starve one that never pauses. */
    private static final int MOST_SERVED = 16;

    /** A connection that has asked for no slice for this long counts as new. */
    private static final long PAUSE_NANOS = 5_000_000;

    private record Waiter(Share share, int served, long order, Runnable retry) {}

    /** One connection's. */
    public final class Share {
        private int served;
        private long servedNanos;
        private boolean waits;
        private boolean granted;

        /** Whether the connection's next slice may be decoded. If not, the task runs once it may, and must ask again. */
        boolean take(Runnable retry) {
            if (waits) return false;
            long now = clock.getAsLong();
            if (!granted) {
                if (now - servedNanos > PAUSE_NANOS) served = 0;
                waits = spent == SLICES_PER_TURN || !waiters.isEmpty();
                if (waits) {
                    waiters.add(new Waiter(this, served, order++, retry));
                    return false;
                }
                spend();
            }
            granted = false;
            served = Math.min(served + 1, MOST_SERVED);
            servedNanos = now;
            return true;
        }

        boolean waits() {
            return waits;
        }
    }

    private final Executor loop;
    private final Turns turns;
    private final LongSupplier clock;
    private final Queue<Waiter> waiters =
            new PriorityQueue<>(Comparator.comparingInt(Waiter::served).thenComparingLong(Waiter::order));
    private long order;
    private int spent;

    /** @param clock in nanoseconds */
    public FairShares(Executor loop, Turns turns, LongSupplier clock) {
        this.loop = loop;
        this.turns = turns;
        this.clock = clock;
    }

    public Share newShare() {
        return new Share();
    }

    private void spend() {
        if (spent++ == 0) turns.atEnd(this::endTurn);
    }

    /** A task that is queued at a turn's end runs after the thread's next look at its sockets. */
    private void endTurn() {
        if (!waiters.isEmpty()) turns.wake();
        Transport.submit(loop, this::nextTurn);
    }

    private void nextTurn() {
        spent = 0;
        while (spent < SLICES_PER_TURN && !waiters.isEmpty()) {
            Waiter next = waiters.remove();
            spend();
            next.share.waits = false;
            next.share.granted = true;
            next.retry.run();
        }
    }
}
