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
    private long committed = -1;
    private boolean tickUnderWay;

    SlowStart(Context context) {
        this.context = context;
        state = context.state();
    }

    /** Call after each change of the state. The first is a rewind. */
    void follow(boolean rewind) {
        long now = context.now();
        if (committed < 0) progressNanos = state.layout().settled() ? now : Lease.never(now);
        else if (committed != state.committed()) endTick();
        committed = state.committed();
        if (!rewind) return;
        tickUnderWay = false;
        long limit = LONG_OUTAGE_STALLS * context.tuning().stallAfter().toNanos();
        if (committed > 0 && now - progressNanos > limit)
            windowBytes = Math.ceilDiv(context.tuning().rangeBytes(), FIRST_SHARE_OF_RANGE);
    }

    /** A tick that needed no epoch ends with the next. Returns whether the window has grown. */
    boolean tick() {
        long before = windowBytes;
        endTick();
        tickUnderWay = true;
        return windowBytes != before;
    }

    private void endTick() {
        if (!tickUnderWay) return;
        tickUnderWay = false;
        progressNanos = context.now();
        windowBytes = windowBytes < context.tuning().epochBytes() ? 2 * windowBytes : UNLIMITED;
    }

    long windowBytes() {
        return windowBytes;
    }
}
