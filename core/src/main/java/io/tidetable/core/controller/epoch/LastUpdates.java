package io.tidetable.core.controller.epoch;

import java.time.Duration;
import java.util.List;

/**
 * Has the running job apply all saved updates of some tables before a deploy. Under the next job their changes could look up a
 * copy that has yet to load. So one more epoch runs, and from its opening on the owners refuse those tables' updates.
 */
public final class LastUpdates {
    /** A job may be replaced because its epochs hang. The changes that would look up the copy then become dead letters. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private List<Integer> tables = List.of();
    private long untilNanos;
    private boolean closed;
    private boolean applied;

    /** Ask whenever a decision could be proposed, with no tables unless that is such a deploy. Returns whether the deploy must wait. */
    public boolean await(List<Integer> wanted, long nowNanos, long intervalNanos) {
        if (!wanted.equals(tables)) {
            tables = wanted;
            untilNanos = nowNanos + PATIENCE.toNanos() + 2 * intervalNanos;
            ticked();
        }
        if (applied || nowNanos >= untilNanos) tables = List.of();
        return areAwaited();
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
