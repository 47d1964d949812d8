package io.tidetable.simulator;

/** What a seed is about. It follows from the seed's last digits, so that any range of seeds has the same mix. */
public enum Mode {
    /** No fault. Nothing may be stale or refused, and no node may restart. */
    CALM,
    /** Faults within the promises. All must end well. */
    FAULTS,
    /** The same, with a job that is not deterministic, and an operator who accepts each replay that differs (R15). */
    NOT_DETERMINISTIC,
    /** Three or more disks lost at once. The cluster may refuse for good, but must not answer wrongly. */
    BEYOND_PROMISE;

    public static Mode of(long seed) {
        return switch (Math.floorMod(seed, 20)) {
            case 0 -> CALM;
            case 1 -> NOT_DETERMINISTIC;
            case 2, 3 -> BEYOND_PROMISE;
            default -> FAULTS;
        };
    }
}
