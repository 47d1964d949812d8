package io.tidetable.core.wal;

/**
 * Follows how long this node's appends take to be synced. Where that is well over a commit group, shorter groups hardly make an update
 * quicker, and their packets keep the machines slow. So groups are then stretched to about that time. See journal/stretched-commit-groups.md.
 */
final class AppendTimes {
    /** A spell of slow answers must last for some hundred of them before it stretches a group. */
    private static final int STEP_DIVISOR = 512;

    private final long lingerNanos;

    /** Two answers in three come within this time, so one slow peer does not set it. It is bounded, so that it soon follows a change. */
    private long usualNanos;

    AppendTimes(long lingerNanos) {
        this.lingerNanos = lingerNanos;
    }

    void answered(long tookNanos) {
        long step = usualNanos / STEP_DIVISOR;
        usualNanos =
                Math.clamp(usualNanos + (tookNanos > usualNanos ? 2 * step : -step), lingerNanos / 2, 3 * lingerNanos);
    }

    /** The length of a stretched commit group, or 0 while appends are quick. It is a multiple of the usual length, so nodes still begin groups together. */
    long stretchedNanos() {
        if (usualNanos < 1.5 * lingerNanos) return 0;
        return usualNanos < 2.5 * lingerNanos ? 2 * lingerNanos : 4 * lingerNanos;
    }
}
