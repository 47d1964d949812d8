package io.tidetable.core.wal;

/**
 * What a node takes past its memory limit. First come the streams that the watermark waits for, since only they can free the
 * records that wait. Then come updates, so that a full cluster can still ban a viewer.
 */
final class SpareMemory {
    private final Reserve forSlowStreams = new Reserve(0.05);
    private final Reserve forUpdates = new Reserve(0.1);

    /** @param loading whether partitions are being loaded */
    void follow(double pressure, boolean hasEventTime, long committedEpoch, boolean loading) {
        forSlowStreams.follow(pressure, pressure >= 1, committedEpoch, loading);
        forUpdates.follow(pressure, hasEventTime ? forSlowStreams.exhausted() : pressure >= 1, committedEpoch, loading);
    }

    boolean takesSlowStreams() {
        return !forSlowStreams.exhausted();
    }

    boolean takesUpdates() {
        return !forUpdates.exhausted();
    }
}
