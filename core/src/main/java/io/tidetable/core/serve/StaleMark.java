package io.tidetable.core.serve;

import io.tidetable.core.member.RecentPeak;

/**
 * R11: when this node's reads turn stale. That is a little before two intervals, since a producer counts from sending
 * and no node can see what is still on its way. Overload lengthens that way, and it shows as epochs that come too late.
 * So for a while the mark comes earlier by as much as they were late, and a cluster that keeps up never pays for it.
 */
final class StaleMark {
    /** The share of an interval that is always allowed for the way. */
    private static final int TRANSIT_DIVISOR = 20;

    /** The share of an interval that lateness can add. */
    private static final int WARY_DIVISOR = 4;

    private static final int WARY_INTERVALS = 10;

    private final RecentPeak lateness = new RecentPeak();
    private long lastFreshNanos;

    StaleMark(long freshNanos) {
        lastFreshNanos = freshNanos;
    }

    /** @param freshNanos the committed epoch holds all input from before this */
    long freshUntilNanos(long freshNanos, long intervalNanos, long now) {
        long lifeNanos = 2 * intervalNanos - intervalNanos / TRANSIT_DIVISOR;
        // Lateness ignores what it has added itself, or stale reads would keep causing more.
        long lateNanos = now - (lastFreshNanos + lifeNanos);
        if (lateNanos > 0)
            lateness.note(Math.min(lateNanos, intervalNanos / WARY_DIVISOR), now + WARY_INTERVALS * intervalNanos);
        lastFreshNanos = freshNanos;
        return freshNanos + lifeNanos - lateness.greatestNanos(now);
    }
}
