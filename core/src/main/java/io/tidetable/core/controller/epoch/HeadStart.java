package io.tidetable.core.controller.epoch;

import java.util.OptionalLong;

/**
 * Times an {@link EarlyTick}, so that its reports are in just as the open epoch commits. A later tick leaves the owners idle, and
 * an earlier one only ages the input of its epoch. The sign that an epoch nears its end is the first owner that has prepared it.
 * See journal/overlapping-epochs.md.
 */
final class HeadStart {
    /** The newest epoch has this part of the weight in each mean. */
    private static final int WEIGHT_DIVISOR = 4;

    /** The mean time from a tick to its last report. */
    private long gatherNanos;

    /** The mean time from the first owner's word to the commit. */
    private long endingNanos;

    private OptionalLong firstPreparedNanos = OptionalLong.empty();

    /** @param tookNanos from the epoch's tick to its last report */
    void opened(long tookNanos, long intervalNanos) {
        gatherNanos = mean(gatherNanos, tookNanos, intervalNanos);
        firstPreparedNanos = OptionalLong.empty();
    }

    void firstPrepared(long now) {
        firstPreparedNanos = OptionalLong.of(now);
    }

    void committed(long now, long intervalNanos) {
        endingNanos = mean(endingNanos, now - firstPreparedNanos.orElse(now), intervalNanos);
    }

    /** Empty until some owner has prepared the open epoch. */
    OptionalLong dueNanos() {
        if (firstPreparedNanos.isEmpty()) return firstPreparedNanos;
        return OptionalLong.of(firstPreparedNanos.getAsLong() + Math.max(0, endingNanos - gatherNanos));
    }

    /** Whether a tick of that age has waited so long for the commit that a new one makes reads fresh sooner. */
    boolean isOutdated(long ageNanos, long intervalNanos) {
        return ageNanos > gatherNanos + intervalNanos / 2;
    }

    /** A step that took over an interval has met a fault, and says little of the next. */
    private static long mean(long before, long nanos, long intervalNanos) {
        return before + (Math.min(nanos, intervalNanos) - before) / WEIGHT_DIVISOR;
    }
}
