package io.tidetable.wire.frame;

/**
 * Another machine's monotonic clock, known from readings that it has sent. Each was taken before it arrived, so this
 * clock is behind the real one by the quickest recent way, and never ahead.
 */
public final class RemoteClock {
    /** Two machines' monotonic clocks drift apart by less than one part in this many. */
    private static final int DRIFT_DIVISOR = 1000;

    private boolean known;
    private long offsetNanos;
    private long heardNanos;

    public void heard(long remoteNanos, long now) {
        long seen = remoteNanos - now;
        offsetNanos = known ? Math.max(seen, offsetNanos - (now - heardNanos) / DRIFT_DIVISOR) : seen;
        heardNanos = now;
        known = true;
    }

    public boolean known() {
        return known;
    }

    /** At that local moment, the remote clock showed at least this. */
    public long remoteAt(long localNanos) {
        return localNanos + offsetNanos;
    }

    /** As {@link #remoteAt}, for a moment so long after the last reading that the clocks may have drifted apart. */
    public long surelyAt(long localNanos) {
        return remoteAt(localNanos) - (localNanos - heardNanos) / DRIFT_DIVISOR;
    }

    /** By this local moment, the remote clock had shown that. */
    public long localAt(long remoteNanos) {
        return remoteNanos - offsetNanos;
    }
}
