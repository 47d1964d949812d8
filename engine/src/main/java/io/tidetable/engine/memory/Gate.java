package io.tidetable.engine.memory;

import java.util.concurrent.atomic.AtomicLongFieldUpdater;

/**
 * Counts who is inside a partition's memory, so that none of it is freed under them. Nobody ever waits.
 *
 * <p>Readers are counted in two phases. The writer unlinks memory and flips the phase. Once the readers of the phase
 * before have left, nobody can reach that memory. After {@link #close}, the last to leave frees everything.
 */
public final class Gate {
    /** What {@link #enterToRead} and {@link #enterToWrite} give when the gate is closed. */
    public static final long REFUSED = 0;

    // The state: three counts of 20 bits (readers of each phase, then writers), the phase, and whether it is closed.
    private static final long COUNT = (1L << 20) - 1;
    private static final long WRITER = 1L << 40;
    private static final long PHASE = 1L << 60;
    private static final long CLOSED = 1L << 61;

    private static final AtomicLongFieldUpdater<Gate> STATE = AtomicLongFieldUpdater.newUpdater(Gate.class, "state");

    private volatile long state;
    private final Runnable freeAll;

    public Gate(Runnable freeAll) {
        this.freeAll = freeAll;
    }

    /** Returns a ticket for {@link #leave}, or {@link #REFUSED}. */
    public long enterToRead() {
        return enter(false);
    }

    public long enterToWrite() {
        return enter(true);
    }

    public void leave(long ticket) {
        if ((STATE.addAndGet(this, -ticket) & ~PHASE) == CLOSED) freeAll.run();
    }

    /** Only when {@link #earlierReadersLeft}. */
    public void flip() {
        STATE.getAndUpdate(this, now -> now ^ PHASE);
    }

    /** Whether all who entered before the last flip have left. */
    public boolean earlierReadersLeft() {
        long now = state;
        return (now & COUNT * reader(now ^ PHASE)) == 0;
    }

    public boolean hasNoReaders() {
        return (state & (WRITER - 1)) == 0;
    }

    public void close() {
        if ((STATE.getAndUpdate(this, now -> now | CLOSED) & ~PHASE) == 0) freeAll.run();
    }

    private long enter(boolean writer) {
        while (true) {
            long now = state;
            if ((now & CLOSED) != 0) return REFUSED;
            long ticket = writer ? WRITER : reader(now);
            if (STATE.compareAndSet(this, now, now + ticket)) return ticket;
        }
    }

    private static long reader(long state) {
        return (state & PHASE) == 0 ? 1 : COUNT + 1;
    }
}
