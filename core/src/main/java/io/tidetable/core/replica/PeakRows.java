package io.tidetable.core.replica;

import io.tidetable.core.spi.engine.Rows;

/**
 * The most memory that a partition's rows have taken since its last base checkpoint began. A load runs the history from that
 * base on, so it needs that much again, however few rows are left at the end.
 */
final class PeakRows {
    private final Rows rows;

    /** The peak before the base that is being written, which counts until the control log has that base. */
    private long beforeBaseBytes;

    PeakRows(Rows rows) {
        this.rows = rows;
    }

    /** What a load would need beyond the rows' present size. */
    long excessBytes() {
        return Math.max(0, Math.max(beforeBaseBytes, rows.peakBytes()) - rows.bytes());
    }

    /** Whether the rows are under half of their peak. A base then writes less than the rows that it saves a load. */
    boolean hasHalved() {
        return excessBytes() > rows.bytes();
    }

    void baseBegun() {
        beforeBaseBytes = Math.max(beforeBaseBytes, rows.peakBytes());
        rows.resetPeak();
    }

    void baseRecorded() {
        beforeBaseBytes = 0;
    }
}
