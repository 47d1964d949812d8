package io.tidetable.core.controller.epoch;

import java.time.Duration;
import java.util.List;

/**
 * Has the running job apply all saved updates of some tables before a deploy. Under the next job their changes could look up a
 * copy that has yet to load. So one more epoch runs, and from its opening on the owners refuse those tables' updates.
 */
public final class LastUpdates {
    public enum Outcome {
        /** There are no such updates, or no longer. */
        APPLIED,
        AWAITED,
        /** The running job commits no epoch, as when it hangs. */
        OVERDUE
    }

    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private List<Integer> tables = List.of();
    private long untilNanos;
    private boolean closed;
    private boolean applied;

    /** Ask whenever a decision could be proposed, with no tables unless that is such a deploy. */
    public Outcome await(List<Integer> wanted, long nowNanos, long intervalNanos) {
        if (!wanted.equals(tables)) {
            tables = wanted;
            untilNanos = nowNanos + PATIENCE.toNanos() + 2 * intervalNanos;
            ticked();
        }
        if (!applied && areAwaited() && nowNanos < untilNanos) return Outcome.AWAITED;
        Outcome outcome = applied || !areAwaited() ? Outcome.APPLIED : Outcome.OVERDUE;
        tables = List.of();
        return outcome;
    }

    boolean areAwaited() {
        return !tables.isEmpty();
    }

    /** A tick opens the tables again. */
    void ticked() {
        closed = false;
        applied = false;
    }

    /** Returns the tables that the epoch closes. */
    List<Integer> opening() {
        closed = true;
        return tables;
    }

    void committed() {
        applied = closed;
    }
}
