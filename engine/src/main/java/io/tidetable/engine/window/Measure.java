package io.tidetable.engine.window;

/** What a window's field computes. The order of the constants is part of the stored format. */
enum Measure {
    COUNT,
    SUM,
    MIN,
    MAX,
    DISTINCT,
    QUANTILE;

    /** One record gives at most this many cells to a field. */
    static final int MOST_CELLS = 2;

    Aggregate newAggregate() {
        return switch (this) {
            case COUNT, SUM -> new Sum();
            case MIN, MAX -> new Extreme(this == MAX);
            case DISTINCT -> new Distinct();
            case QUANTILE -> new Histogram();
        };
    }

    /** Fewer cells than this seldom share a slot. */
    int cellsWorthMerging() {
        return switch (this) {
            case COUNT, SUM, MIN, MAX -> 0;
            case DISTINCT -> Cells.SLOTS;
            case QUANTILE -> 1024;
        };
    }

    /** Whether records can give rise to that cell. */
    boolean hasCell(int slot, long value) {
        return switch (this) {
            case COUNT -> slot == 0 && value > 0;
            case SUM -> slot == 0 || slot == 1;
            case MIN, MAX -> slot == 0;
            case DISTINCT -> Distinct.hasCell(slot, value);
            case QUANTILE -> Histogram.hasCell(slot, value);
        };
    }

    /** @param value for a distinct count, a hash */
    void cellsOf(long value, CellSink sink) {
        switch (this) {
            case COUNT, SUM -> Sum.cellsOf(value, sink);
            case MIN, MAX -> sink.add(0, value);
            case DISTINCT -> Distinct.cellsOf(value, sink);
            case QUANTILE -> Histogram.cellsOf(value, sink);
        }
    }
}
