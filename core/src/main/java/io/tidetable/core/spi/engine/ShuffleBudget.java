package io.tidetable.core.spi.engine;

/**
 * How much one epoch may do on one node. Only running a job shows how much it makes of its work, so the controller
 * gives up an epoch that makes too much, and allows the next ones less.
 *
 * @param mostBytes what the node may send or get in one round. Past that, the epoch overflows.
 * @param dueRecords how many timers, expiries and records in event time it may take, of each. The rest stays due.
 * @param changeBytes in an epoch of {@link Work#UPDATES}, the size of the changes at which it takes no more updates
 * @param scope the partitions that may take those updates and due records
 */
public record ShuffleBudget(Work work, long mostBytes, long dueRecords, long changeBytes, Scope scope) {
    public static final long ANY = Long.MAX_VALUE;

    /** The highest limit that any setting gives a round, and the most that one event, update or timer may make in one. */
    public static final long HIGHEST_BYTES = 256 << 20;

    public static final ShuffleBudget UNLIMITED = new ShuffleBudget(Work.ALL, ANY, ANY, ANY);

    public ShuffleBudget(Work work, long mostBytes, long dueRecords, long changeBytes) {
        this(work, mostBytes, dueRecords, changeBytes, Scope.ALL);
    }

    /**
     * A range of partitions, without {@code to}.
     *
     * @param givenUp whether no epoch can hold what their work makes. A change, timer or record there that makes anything
     *     becomes a dead letter.
     */
    public record Scope(int from, int to, boolean givenUp) {
        public static final Scope ALL = new Scope(0, Integer.MAX_VALUE, false);

        public boolean includes(int partition) {
            return from <= partition && partition < to;
        }
    }

    /** After an overflow, each kind of work gets epochs to itself. That shows which kind is too large. */
    public enum Work {
        /** All updates, and the storing of one batch that no epoch can hold. */
        STORE,
        /** Only some events of that batch. */
        PIECE,
        /** Only updates, and perhaps not all. */
        UPDATES,
        /** All updates, and what has fallen due, but no input. */
        DUE,
        ALL
    }

    /** Whether the epoch may turn out to be a partial one. */
    public boolean mayLeaveWork() {
        return work != Work.ALL || dueRecords != ANY;
    }

    public boolean updatesOnly() {
        return work == Work.UPDATES;
    }
}
