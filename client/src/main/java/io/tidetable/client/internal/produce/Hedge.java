package io.tidetable.client.internal.produce;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Decides when a producer turns to another node: its oldest batch is late, though the cluster commits epochs. Under
 * overload every node is late, so each hedge doubles the patience, and each acknowledgement takes back the doublings that it did not need.
 */
final class Hedge {
    private static final int PATIENCE_INTERVALS = 3;
    private static final int MAX_DOUBLINGS = 5;
    private static final long UNWATCHED = -1;

    private final LongSupplier intervalNanos;
    private final LongSupplier epoch;
    private final LongConsumer wantMap;
    private int doublings;
    private long watchedEpoch = UNWATCHED;

    /** When the watched epoch was last seen to be the newest. */
    private long unchangedNanos;

    Hedge(LongSupplier intervalNanos, LongSupplier epoch, LongConsumer wantMap) {
        this.intervalNanos = intervalNanos;
        this.epoch = epoch;
        this.wantMap = wantMap;
    }

    long patienceNanos() {
        return (PATIENCE_INTERVALS * interval()) << doublings;
    }

    /** Maps carry the epoch. They are fetched from an interval and a half before the limit, and compared from one before. */
    boolean due(long waitedNanos, long now) {
        long left = patienceNanos() - waitedNanos;
        if (left < interval() * 3 / 2) wantMap.accept(now);
        if (left > interval()) watchedEpoch = UNWATCHED;
        else if (watchedEpoch == UNWATCHED) watchedEpoch = epoch.getAsLong();
        if (watchedEpoch == UNWATCHED || epoch.getAsLong() <= watchedEpoch) unchangedNanos = now;
        // After a long epoch, the map can tell of the commit before the node has answered for the batches in it.
        if (left > 0 || now - unchangedNanos < interval() / 2) return false;
        doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
        return true;
    }

    void onCommitted(long waitedNanos) {
        while (doublings > 0 && waitedNanos < interval() << doublings) doublings--;
    }

    private long interval() {
        return intervalNanos.getAsLong();
    }
}
