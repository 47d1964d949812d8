package io.tidetable.core.wal;

/**
 * Memory that is kept for one use once input has filled a node.
 *
 * <p>It is counted from wherever input stopped. A fixed second level would not do: the epochs that are under way when a
 * node fills, or the partitions that it inherits, could take it past both at once.
 */
final class Reserve {
    /** The open epoch may hold input, and so may the next, whose report has gone already. */
    private static final int EPOCHS_OF_INPUT = 2;

    private final double size;
    private double lastPressure;
    private double used;
    private long lastInputEpoch;
    private boolean inUse;
    private boolean othersMayGrow = true;

    /** @param size in the unit of the pressure, in which input stops at 1 */
    Reserve(double size) {
        this.size = size;
    }

    /**
     * @param inputStopped whether the input that comes before this reserve has been stopped
     * @param loading whether partitions are being loaded
     */
    void follow(double pressure, boolean inputStopped, long committedEpoch, boolean loading) {
        if (!inUse) {
            used = 0;
            lastInputEpoch = committedEpoch + EPOCHS_OF_INPUT;
        } else if (pressure < lastPressure || !(othersMayGrow || loading)) {
            used += pressure - lastPressure;
        }
        othersMayGrow = loading || committedEpoch < lastInputEpoch;
        lastPressure = pressure;
        inUse = inputStopped;
    }

    boolean exhausted() {
        return inUse && used >= size;
    }
}
