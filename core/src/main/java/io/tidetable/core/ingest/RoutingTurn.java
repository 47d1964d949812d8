package io.tidetable.core.ingest;

/** One stream's standing among those that compete for a node's {@link RoutingBudget}. */
final class RoutingTurn {
    /** For so many epochs after one of its read tasks was cut short, a stream counts as heavy. */
    private static final int HEAVY_EPOCHS = 4;

    /** When it was last served or, before that, first seen, as a count of read tasks. The lowest goes first. */
    long servedAt = Long.MAX_VALUE;

    /** Whether it has found no room for input that was due. That input is then routed as soon as there is room. */
    boolean overdue;

    private long heavyUntilEpoch;

    void seen(long tasks) {
        servedAt = Math.min(servedAt, tasks);
    }

    void filledRoom(long committed) {
        heavyUntilEpoch = committed + HEAVY_EPOCHS;
    }

    boolean isHeavy(long committed) {
        return committed < heavyUntilEpoch;
    }
}
