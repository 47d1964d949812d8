package io.tidetable.core.epoch;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.state.ClusterState;

/**
 * How much of one stream may be under way after a long outage. An epoch with all the backlog would take long, in cold code,
 * and the next fault would abort it. So the first takes a little of every stream, and each one after it twice as much.
 */
final class SlowStart {
    /** An ordinary failover is shorter than this many stall limits, and catches up sooner in one step. */
    private static final int LONG_OUTAGE_STALLS = 2;

    private static final int FIRST_SHARE_OF_RANGE = 16;
    private static final long UNLIMITED = Long.MAX_VALUE;

    private final Context context;
    private final ClusterState state;
    private long windowBytes = UNLIMITED;
    private long progressNanos;
    private boolean started;
    private boolean ticked;

    SlowStart(Context context) {
        this.context = context;
        state = context.state();
    }

    /** Call when the generation has changed, and for the first one. */
    void rewound() {
        long now = context.now();
        if (!started) progressNanos = state.layout().settled() ? now : Lease.never(now);
        started = true;
        ticked = false;
        long limit = LONG_OUTAGE_STALLS * context.tuning().stallAfter().toNanos();
        if (state.committed() > 0 && now - progressNanos > limit)
            windowBytes = Math.ceilDiv(context.tuning().rangeBytes(), FIRST_SHARE_OF_RANGE);
    }

    /** A generation's second tick shows that its first has ended. Returns whether the window has grown. */
    boolean tick() {
        boolean progress = ticked;
        ticked = true;
        if (progress) progressNanos = context.now();
        if (!progress || windowBytes == UNLIMITED) return false;
        windowBytes = windowBytes < context.tuning().epochBytes() ? 2 * windowBytes : UNLIMITED;
        return true;
    }

    long windowBytes() {
        return windowBytes;
    }
}
