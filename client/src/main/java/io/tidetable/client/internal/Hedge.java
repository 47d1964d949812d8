package io.tidetable.client.internal;

/**
 * Decides when a producer turns to another node: its oldest batch is late, though the cluster commits epochs. Under
 * overload every node is late, so each hedge doubles the patience, until an acknowledgement is on time again.
 */
final class Hedge {
    private static final int PATIENCE_INTERVALS = 3;
    private static final int MOST_DOUBLINGS = 5;
    private static final long UNWATCHED = -1;

    private final Dispatcher dispatcher;
    private int doublings;
    private long watchedEpoch = UNWATCHED;

    Hedge(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    long patienceNanos() {
        return (PATIENCE_INTERVALS * interval()) << doublings;
    }

    /** Maps carry the epoch. They are fetched from an interval and a half before the limit, and compared from one before. */
    boolean due(long waitedNanos, long now) {
        long left = patienceNanos() - waitedNanos;
        if (left < interval() * 3 / 2) dispatcher.wantMap(now);
        if (left > interval()) watchedEpoch = UNWATCHED;
        else if (watchedEpoch == UNWATCHED) watchedEpoch = dispatcher.view().epoch();
        if (left > 0 || dispatcher.view().epoch() <= watchedEpoch) return false;
        doublings = Math.min(doublings + 1, MOST_DOUBLINGS);
        return true;
    }

    void onCommitted(long waitedNanos) {
        if (waitedNanos < 2 * interval()) doublings = 0;
    }

    private long interval() {
        return dispatcher.view().topology().intervalNanos();
    }
}
