package io.tidetable.core.ingest;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.FeedGate;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.wire.codec.Format;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The {@link FeedGate} as a node knows it: from the committed positions, and from what the ticks say of lagging copies. The controller
 * admits no events while a copy lags. They spend a short lag in the backlog, and are refused only if it lasts.
 */
final class GateWatch {
    private static final int SHORT_LAG_INTERVALS = 4;
    private static final long LEAST_SHORT_LAG_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Context context;
    private List<Integer> lagging = List.of();
    private long laggingSinceNanos;
    private FeedGate byPositions = FeedGate.OPEN;
    private FeedGate forEvents = FeedGate.OPEN;
    private FeedGate forUpdates = FeedGate.OPEN;
    private volatile long informedUntilNanos;

    GateWatch(Context context) {
        this.context = context;
        informedUntilNanos = context.now();
    }

    void ticked(List<Integer> laggingCopies) {
        if (lagging.isEmpty()) laggingSinceNanos = context.now();
        lagging = laggingCopies;
        informedUntilNanos = context.now() + shortLagNanos();
        follow();
    }

    /** Call after each change of the state. */
    void follow() {
        byPositions = FeedGate.of(context.state());
        forUpdates = lagging.isEmpty() ? byPositions : FeedGate.of(context.state(), lagging);
        boolean lasts = context.now() - laggingSinceNanos > shortLagNanos();
        forEvents = lasts ? forUpdates : byPositions;
    }

    /** For events. */
    boolean isClosed() {
        return forEvents.isClosed();
    }

    boolean passes(StreamId stream) {
        return forEvents.passes(stream);
    }

    /** A saved update cannot wait, so this one closes at the first word of a lag. */
    FeedGate forUpdates() {
        return forUpdates;
    }

    /** Whether the gate would be closed even if no copy lagged. */
    boolean awaitsPositions() {
        return byPositions.isClosed();
    }

    /** Whether the ticks tell of lagging copies at all. */
    boolean hearsOfLags() {
        return !Format.V9.isAfter(context.state().format())
                && !context.state().job().catalog().feeds().followed().isEmpty();
    }

    /** Without ticks no copy moves on, and this node would not be told. Any thread. */
    boolean missesTicks() {
        return context.now() - informedUntilNanos >= 0;
    }

    private long shortLagNanos() {
        return Math.max(
                LEAST_SHORT_LAG_NANOS, SHORT_LAG_INTERVALS * context.state().intervalNanos());
    }
}
