package io.tidetable.simulator.job;

/** What {@link LedgerJob} has beside its ledger. With timers or outputs, epochs run when there is no input too. */
public enum Extra {
    /** {@link Alarms}. */
    TIMERS,
    /** {@link Announcements}. */
    OUTPUTS,
    /** Rows so wide that a delta checkpoint holds only their changed pieces. */
    WIDE_ROWS,
    NONE;

    public static Extra of(long seed) {
        return switch (Math.floorMod(seed, 3)) {
            case 0 -> TIMERS;
            case 1 -> OUTPUTS;
            default -> Math.floorDiv(seed, 3) % 4 == 0 ? NONE : WIDE_ROWS;
        };
    }
}
