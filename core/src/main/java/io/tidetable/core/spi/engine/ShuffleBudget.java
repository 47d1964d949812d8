package io.tidetable.core.spi.engine;

/**
 * Which work one epoch does, and how much that work may make on one node. Only running a job shows how much it makes, so the
 * controller aborts an epoch that makes too much, and then looks for the origin at fault.
 *
 * @param mostBytes what the node may send or get in one round. Past that, the epoch overflows.
 * @param lastDueRound the last round that folds what has fallen due: timers, expiries and records in event time. The rest stays due.
 */
public record ShuffleBudget(Work work, long mostBytes, int lastDueRound, Origins origins) {
    public static final int ALL_ROUNDS = Integer.MAX_VALUE;
    public static final int NO_ROUND = -1;

    /** The most that one event, update or timer may make on one node in one round. */
    public static final long ORIGIN_BYTES = 256 << 20;

    public static final ShuffleBudget USUAL = new ShuffleBudget(Work.ALL, ORIGIN_BYTES, ALL_ROUNDS, Origins.ALL);
    public static final ShuffleBudget UNLIMITED = new ShuffleBudget(Work.ALL, Long.MAX_VALUE, ALL_ROUNDS, Origins.ALL);

    public ShuffleBudget withoutDueWork() {
        return new ShuffleBudget(work, mostBytes, NO_ROUND, origins);
    }

    /** The kinds of epoch differ in their input. */
    public enum Work {
        ALL,
        /** No input. It shows whether the saved updates and what has fallen due fit by themselves. */
        SAVED,
        /** One batch that makes too much to be routed ahead of its epoch. An owner reads it before the first round. */
        LARGE_BATCH,
        /** The rest of a batch that an earlier release was applying in pieces. Only this kind applies no updates. */
        RELEASED_BATCH;

        public boolean readsBatch() {
            return this == LARGE_BATCH || this == RELEASED_BATCH;
        }
    }
}
