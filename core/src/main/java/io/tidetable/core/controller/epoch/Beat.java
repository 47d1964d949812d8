package io.tidetable.core.controller.epoch;

/**
 * Says when the next tick is due: half an interval after a tick that found live input or updates, and otherwise a whole
 * interval after the last. An epoch that takes longer is followed by a tick at once, and missed ticks are not made up for.
 *
 * <p>Reads turn stale two intervals after the last committed tick. So the time between two ticks, an epoch and any pause must
 * fit in those together, and short epochs leave more for the pause. When cores are short, epochs grow, and pay their fixed
 * cost less often. See journal/the-beat.md.
 */
final class Beat {
    /** A tick that is late by less than an interval over this number does not shift the ticks after it. */
    private static final int LATE_TICK_DIVISOR = 5;

    private long earliestNanos;
    private long latestNanos;

    Beat(long now) {
        earliestNanos = latestNanos = now;
    }

    long earliestNanos() {
        return earliestNanos;
    }

    /** When the last tick's interval ends. */
    long latestNanos() {
        return latestNanos;
    }

    /** @param answersOwed whether producers have yet to answer the last tick. The next tick voids their answers, so it does not come early then. */
    boolean isDue(long now, boolean answersOwed) {
        return now >= (answersOwed ? latestNanos : earliestNanos);
    }

    void tickAtOnce(long now) {
        earliestNanos = latestNanos = now;
    }

    void ticked(long now, long intervalNanos) {
        boolean slightlyLate = now > latestNanos && now - latestNanos < intervalNanos / LATE_TICK_DIVISOR;
        earliestNanos = latestNanos = (slightlyLate ? latestNanos : now) + intervalNanos;
    }

    /** Call once the last tick has found live input or updates. */
    void quicken(long byNanos) {
        earliestNanos = latestNanos - byNanos;
    }
}
