package io.tidetable.core.replica;

import io.tidetable.core.spi.engine.Rows;

/**
 * The most memory that a partition's rows have taken since its last base checkpoint began. A load runs the history from that
 * base on, so it needs that much again, however few rows are left at the end.
 */
final class PeakRows {
    /** A partition that has lost fewer rows is not worth a base, whatever share of its rows that is. */
    private static final int FEW_ROWS = 16;

    private final Rows rows;

    /** How many rows it had at the last commit, and the most at any commit since its last base began. */
    private long count;

    private long mostCount;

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

    /** Call between epochs. */
    void countRows() {
        count = rows.rowCount();
        mostCount = Math.max(mostCount, count);
    }

    /**
     * Whether one in so many rows has gone. Each leaves a tombstone until a checkpoint covers it, and a narrow row's tombstone is as
     * large as the row, so the bytes do not show the loss.
     */
    boolean hasLostOneIn(int rowsPerLoss) {
        return mostCount - count >= Math.max(FEW_ROWS, mostCount / rowsPerLoss);
    }

    void baseBegun() {
        mostCount = count;
        beforeBaseBytes = Math.max(beforeBaseBytes, rows.peakBytes());
        rows.resetPeak();
    }

    void baseRecorded() {
        beforeBaseBytes = 0;
    }
}
