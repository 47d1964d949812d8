package io.tidetable.core.controller.epoch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * Says when the next tick is due. Ticks come one beat apart, and missed ones are not made up for.
 *
 * <p>Reads turn stale two intervals after the last committed tick. So the time between two ticks, an epoch and any pause must
 * fit in those together. While hiccups keep recurring, the cluster therefore spends its idle time on epochs between the
 * beats. See journal/slack.md.
 */
final class Beat {
    /** A tick that is late by less than its gap over this number does not shift the ticks after it. */
    private static final int LATE_TICK_DIVISOR = 5;

    private static final int MAX_TICKS_PER_INTERVAL = 4;

    /** Epochs may take this share of the time. Standbys, checkpoints and scans need the rest. */
    private static final double BUSY_SHARE = 0.8;

    private static final int RECENT_EPOCHS = 8;

    private final int commitsPerInterval;
    private final BooleanSupplier quick;
    private final Deque<Long> recentNanos = new ArrayDeque<>();
    private long dueNanos;
    private long earlyUntilNanos;
    private long tickNanos;
    private long endNanos;
    private int ticksPerInterval;

    /** @param quick whether to tick between the beats */
    Beat(int commitsPerInterval, BooleanSupplier quick, long now) {
        this.quick = quick;
        this.commitsPerInterval = commitsPerInterval;
        ticksPerInterval = commitsPerInterval;
        dueNanos = earlyUntilNanos = endNanos = now;
    }

    long dueNanos() {
        return dueNanos;
    }

    /** @param answersOwed whether producers have yet to answer the last tick. The next tick voids their answers, so it does not come early then. */
    boolean isDue(long now, boolean answersOwed) {
        return now >= dueNanos && !(answersOwed && now < earlyUntilNanos);
    }

    int ticksPerInterval() {
        return ticksPerInterval;
    }

    void tickAtOnce(long now) {
        dueNanos = now;
    }

    void ticked(long now, long intervalNanos) {
        tickNanos = now;
        ticksPerInterval = commitsPerInterval * (quick.getAsBoolean() ? affordableTicksPerBeat(intervalNanos) : 1);
        earlyUntilNanos = ticksPerInterval > commitsPerInterval ? now + intervalNanos / commitsPerInterval : now;
        long gapNanos = Math.ceilDiv(intervalNanos, ticksPerInterval);
        dueNanos = (now - dueNanos < gapNanos / LATE_TICK_DIVISOR ? dueNanos : now) + gapNanos;
    }

    /** A whole number, since request ids age by the epochs that are an interval apart. */
    private int affordableTicksPerBeat(long intervalNanos) {
        if (recentNanos.isEmpty()) return 1;
        long usualNanos = recentNanos.stream().sorted().toList().get((recentNanos.size() - 1) / 2);
        double fitting = BUSY_SHARE * (double) intervalNanos / (double) Math.max(1, usualNanos);
        return Math.max(1, (int) Math.min(fitting, MAX_TICKS_PER_INTERVAL) / commitsPerInterval);
    }

    /** Call when the last tick's epoch has committed, or was not needed. */
    void ended(long now) {
        endNanos = now;
        recentNanos.add(now - tickNanos);
        if (recentNanos.size() > RECENT_EPOCHS) recentNanos.removeFirst();
    }

    /** Whether this is the first half of the time from the last epoch's end to the next tick. */
    boolean isEarlyInGap(long now) {
        return now - endNanos <= dueNanos - now;
    }
}
