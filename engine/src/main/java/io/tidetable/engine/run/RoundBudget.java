package io.tidetable.engine.run;

import io.tidetable.core.port.Allowance;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;

/** What all threads of one node have made in one round, held against the epoch's {@link Allowance}. */
final class RoundBudget {
    private static final int STEPS = 64;

    final Allowance allowance;

    /** A thread reports after it has made so many more bytes. */
    final long stepBytes;

    private final AtomicLong bytes = new AtomicLong();
    private final LongAccumulator peakBytes = new LongAccumulator(Math::max, 0);
    private volatile boolean overflowed;

    RoundBudget(Allowance allowance) {
        this.allowance = allowance;
        stepBytes = allowance.mostBytes() / STEPS;
    }

    /** For a read task, which has a {@link ReadLimit}, and for a replay, which sends nothing. */
    static RoundBudget unlimited() {
        return new RoundBudget(Allowance.UNLIMITED);
    }

    /** @param more negative for changes that have been sent on, and count as records now */
    void add(long more) {
        long now = bytes.addAndGet(more);
        peakBytes.accumulate(now);
        if (now > allowance.mostBytes()) overflowed = true;
    }

    /** For an epoch that is aborted. One partition's task could otherwise fill the node before it ended. */
    void end() {
        overflowed = true;
    }

    /** Once this is true, the round drops what it makes and ends as soon as it can. */
    boolean overflowed() {
        return overflowed;
    }

    boolean quotaSpent() {
        return bytes.get() >= allowance.changeBytes();
    }

    long peakBytes() {
        return peakBytes.get();
    }
}
