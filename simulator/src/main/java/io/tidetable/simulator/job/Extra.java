package io.tidetable.simulator.job;

/** What {@link LedgerJob} has beside its ledger. With any, epochs run when there is no input too. */
public enum Extra {
    /** {@link Alarms}. */
    TIMERS,
    /** {@link Announcements}. */
    OUTPUTS,
    NONE;

    public static Extra of(long seed) {
        return switch (Math.floorMod(seed, 3)) {
            case 0 -> TIMERS;
            case 1 -> OUTPUTS;
            default -> NONE;
        };
    }
}
