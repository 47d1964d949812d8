package io.tidetable.core.controller.epoch;

import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Times an {@link EarlyTick}, so that its reports are in just as the open epoch commits. A later tick leaves the owners idle, and
 * an earlier one only ages the input of its epoch. The sign that an epoch nears its end is the first owner that has prepared it.
 * See journal/overlapping-epochs.md.
 */
final class HeadStart {
    /** An early tick saves the time that reports take. Under this part of an interval, that is less than a wrong guess costs. */
    private static final int WORTHWHILE_DIVISOR = 50;

    /** The usual time of one step. A median, since a step that has met a fault says nothing of the next. */
    private static final class Usual {
        private final long[] recent = new long[5];
        private int next;
        long nanos;

        void add(long latestNanos) {
            recent[next] = latestNanos;
            next = (next + 1) % recent.length;
            nanos = Arrays.stream(recent).sorted().toArray()[recent.length / 2];
        }
    }

    /** From a tick to its last report. */
    private final Usual gathering = new Usual();

    /** From the first owner's word to the commit. */
    private final Usual ending = new Usual();

    private OptionalLong firstPreparedNanos = OptionalLong.empty();

    /** @param tookNanos from the epoch's tick to its last report */
    void opened(long tookNanos) {
        gathering.add(tookNanos);
        firstPreparedNanos = OptionalLong.empty();
    }

    boolean isWorthwhile(long intervalNanos) {
        return gathering.nanos > intervalNanos / WORTHWHILE_DIVISOR;
    }

    void firstPrepared(long now) {
        firstPreparedNanos = OptionalLong.of(now);
    }

    void committed(long now) {
        ending.add(now - firstPreparedNanos.orElse(now));
    }

    /** Empty until some owner has prepared the open epoch. */
    OptionalLong dueNanos() {
        if (firstPreparedNanos.isEmpty()) return firstPreparedNanos;
        return OptionalLong.of(firstPreparedNanos.getAsLong() + Math.max(0, ending.nanos - gathering.nanos));
    }

    /** Whether a tick of that age has waited so long for the commit that a new one makes reads fresh sooner. */
    boolean isOutdated(long ageNanos, long intervalNanos) {
        return ageNanos > gathering.nanos + intervalNanos / 2;
    }
}
