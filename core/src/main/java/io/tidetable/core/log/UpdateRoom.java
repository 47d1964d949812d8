package io.tidetable.core.log;

/**
 * The memory that is kept for updates once input has filled a node, so that a full cluster can still ban a viewer.
 *
 * <p>It is counted from wherever input stopped. A fixed second level would not do: the epochs that are under way when a
 * node fills, or the partitions that it inherits, could take it past both at once.
 */
final class UpdateRoom {
    /** In the unit of the pressure, in which input stops at 1. */
    private static final double ROOM = 0.1;

    /** The open epoch may hold input, and so may the next, whose report has gone already. */
    private static final int EPOCHS_OF_INPUT = 2;

    private double lastPressure;
    private double used;
    private long lastInputEpoch;
    private boolean othersMayGrow = true;

    /** @param loading whether partitions are being loaded */
    void follow(double pressure, long committedEpoch, boolean loading) {
        if (lastPressure < 1) {
            used = 0;
            lastInputEpoch = committedEpoch + EPOCHS_OF_INPUT;
        } else if (pressure < lastPressure || !(othersMayGrow || loading)) {
            used += pressure - lastPressure;
        }
        othersMayGrow = loading || committedEpoch < lastInputEpoch;
        lastPressure = pressure;
    }

    boolean exhausted() {
        return lastPressure >= 1 && used >= ROOM;
    }
}
