package io.tidetable.node.threads;

import java.util.concurrent.TimeUnit;

/** How long one thread has lately been kept from running, judged by how late its timers were. */
final class Stalls {
    /** Timers are this late on any busy machine. */
    private static final long LEAST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A stall is remembered for one to two of these. */
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private long period = Long.MIN_VALUE;
    private long longestInPeriod;
    private long longestBefore;

    void timerRan(long dueNanos, long now) {
        if (now - dueNanos < LEAST_NANOS) return;
        moveTo(now);
        longestInPeriod = Math.max(longestInPeriod, now - dueNanos);
    }

    long longestNanos(long now) {
        moveTo(now);
        return Math.max(longestInPeriod, longestBefore);
    }

    private void moveTo(long now) {
        long current = Math.floorDiv(now, PERIOD_NANOS);
        if (current == period) return;
        longestBefore = current == period + 1 ? longestInPeriod : 0;
        longestInPeriod = 0;
        period = current;
    }
}
