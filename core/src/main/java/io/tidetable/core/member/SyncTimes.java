package io.tidetable.core.member;

import java.util.concurrent.TimeUnit;

/**
 * Tells from the journal's syncs whether the disk is slower than usual. A shared or virtual disk is that for seconds at a time, and
 * updates then wait behind every other write. See journal/checkpoints-that-give-way.md.
 */
public final class SyncTimes {
    /** An update can wait for a few syncs of this length, and is still on time. */
    private static final long HARMLESS_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** A sync is slow if it takes so many times the median. A disk that is always slow has no better time to wait for. */
    private static final int TIMES_THE_MEDIAN = 3;

    /** Each sync moves the median by this part of itself, so it follows a lasting change within some thousand syncs. */
    private static final int MEDIAN_STEPS = 1024;

    /** The disk is slow once so many of the last 64 syncs were. */
    private static final int SLOW_SYNCS = 6;

    private static final long AFTERMATH_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long medianNanos = HARMLESS_NANOS / TIMES_THE_MEDIAN;
    /** A bit for each of the last syncs. */
    private long slowSyncs;

    private long slowUntilNanos;

    SyncTimes(long now) {
        slowUntilNanos = now;
    }

    public void synced(long askedNanos, long now) {
        long tookNanos = now - askedNanos;
        boolean slow = tookNanos > Math.max(HARMLESS_NANOS, TIMES_THE_MEDIAN * medianNanos);
        medianNanos += Long.signum(tookNanos - medianNanos) * (medianNanos / MEDIAN_STEPS + 1);
        slowSyncs = slowSyncs << 1 | (slow ? 1 : 0);
        if (slow && Long.bitCount(slowSyncs) >= SLOW_SYNCS) slowUntilNanos = now + AFTERMATH_NANOS;
    }

    public boolean areSlow(long now) {
        return now - slowUntilNanos < 0;
    }
}
