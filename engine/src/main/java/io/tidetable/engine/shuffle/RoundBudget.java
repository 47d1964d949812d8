package io.tidetable.engine.shuffle;

import io.tidetable.core.spi.engine.ShuffleBudget;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;

/** What all threads of one node have made in one round, held against the epoch's {@link ShuffleBudget}. */
public final class RoundBudget {
    private static final int STEPS = 64;

    public final ShuffleBudget shuffleBudget;

    /** A thread reports after it has made so many more bytes. */
    public final long stepBytes;

    private final AtomicLong bytes = new AtomicLong();
    private final LongAccumulator peakBytes = new LongAccumulator(Math::max, 0);
    private volatile boolean overflowed;

    public RoundBudget(ShuffleBudget shuffleBudget) {
        this.shuffleBudget = shuffleBudget;
        stepBytes = shuffleBudget.mostBytes() / STEPS;
    }

    /** For a read task, which has a {@code ReadLimit}, and for a replay, which sends nothing. */
    public static RoundBudget unlimited() {
        return new RoundBudget(ShuffleBudget.UNLIMITED);
    }

    /** @param more negative for changes that have been sent on, and count as records now */
    public void add(long more) {
        long now = bytes.addAndGet(more);
        peakBytes.accumulate(now);
        if (now > shuffleBudget.mostBytes()) overflowed = true;
    }

    /** For an epoch that is aborted. One partition's task could otherwise fill the node before it ended. */
    public void end() {
        overflowed = true;
    }

    /** Once this is true, the round drops what it makes and ends as soon as it can. */
    public boolean overflowed() {
        return overflowed;
    }

    public boolean quotaSpent() {
        return bytes.get() >= shuffleBudget.changeBytes();
    }

    public long peakBytes() {
        return peakBytes.get();
    }
}
