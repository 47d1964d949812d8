package io.tidetable.api;

/**
 * Records shuffled by key, ready for a stage. A stage has a name, for dead letters and status, and gives the flow of what
 * it emits: records of its input's schema, unless it names another.
 */
public interface KeyedFlow {
    /** If it throws, the row stays as it was, nothing is emitted, and the record becomes a dead letter. */
    @FunctionalInterface
    interface Fold {
        void apply(Tuple record, Row row, Context context);
    }

    @FunctionalInterface
    interface LookUp {
        void apply(Tuple record, RowView row, Context context);
    }

    /** Adds one record to another of the same key. Order and grouping vary, so they must not matter to it. */
    @FunctionalInterface
    interface Merge {
        void merge(MutableTuple into, Tuple from);
    }

    /** Fills in a blank record from a pair. */
    @FunctionalInterface
    interface Joiner {
        /** @param right null if a {@linkplain #leftJoin left join} has found none */
        void join(Tuple left, Tuple right, MutableTuple to);
    }

    /**
     * Makes the stage a combining one: each key's records are merged, by the senders first, and the stage gets one
     * record per key and epoch. Without this, it gets every record, in order.
     */
    KeyedFlow combine(Merge merge);

    /**
     * Makes the stage run in event time: a record waits until the clock has reached its time, and each key's records and
     * {@linkplain Table#eventTimer timers} then run in the order of their times. A record that the clock has already
     * passed becomes a dead letter. The stages in event time on one table, folds and look-ups, keep that order among them.
     *
     * <p>At equal times, timers go first, then the stages in the order of their declaration, and one stage's records in
     * the order of their arrival. The fold of a late record that is sent again cannot move event timers to earlier
     * times.
     *
     * <p>A waiting record takes 12 bytes plus its fields. A key with over 990,000 bytes waiting gets further rows,
     * whose keys start with {@code page:}. After a deploy, waiting records need not meet a new {@code key} or lower
     * bound.
     *
     * @param time the field with the time of this flow's records. After a {@code map}, it is not the field that moves the clock.
     */
    KeyedFlow inEventTime(EventTime clock, IntegerField time);

    /**
     * Lets a look-up in event time read a table that is a copy, or that a stage writes in the order of arrival. The record then sees the row as it is when the
     * watermark reaches the record, with any writes from after the record's time. Without this, a deploy refuses such a look-up,
     * though a rollback does not.
     *
     * <p>It also lets a fold in event time, and its table's timers in event time, read the fields of that table's {@link Window}s.
     */
    default KeyedFlow allowingLaterWrites() {
        throw new UnsupportedOperationException(getClass().getName() + " lacks allowingLaterWrites");
    }

    /**
     * Declares a window over each key's records, whose fields go into that table. After {@link #inEventTime} it goes by the records'
     * times and that clock, and otherwise by batch time. Its records are merged by their senders. One that comes after the window has
     * left its step becomes a dead letter.
     *
     * <p>The window runs as the stages {@code NAME}, {@code NAME_slide} and {@code NAME_show}, and in event time as
     * three more whose names start with {@code NAME_ahead}. The job's own stages need other names. Records that are
     * ahead of the watermark do not count toward the limit of a key's panes, since a crowded key's wait in the table
     * {@code TABLE:held:NAME_ahead}.
     *
     * @param name that of its stages, in dead letters and status
     */
    default Window window(String name, Table table, Span span) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks window");
    }

    /**
     * Gives one record for each pair of a record of this flow and one of the right flow, if the two have the same key and their times lie
     * within that distance. Both flows must be {@link #inEventTime}.
     *
     * <p>The join runs as the stages {@code NAME_left}, {@code NAME_right} and {@code NAME_expire}. A key's row takes
     * about 50 bytes. Each kept record adds 17 bytes, its fields, and 4 bytes for each field that is not 0 or empty. A
     * joined record may carry the time of either partner.
     *
     * @param name that of the table in which the join keeps recent records, and the start of its stages' names
     */
    default Flow join(String name, KeyedFlow right, Within within, Schema emits, Joiner joiner) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks join");
    }

    /** As {@link #join}, but a record of this flow that has found no partner in its time gives one record too. */
    default Flow leftJoin(String name, KeyedFlow right, Within within, Schema emits, Joiner joiner) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks leftJoin");
    }

    /** Folds each record into its key's row. */
    Flow fold(String stage, Table table, Fold fold);

    Flow fold(String stage, Table table, Schema emits, Fold fold);

    /** Shows each record its key's row, which it cannot change. */
    Flow lookUp(String stage, Table table, LookUp lookUp);

    Flow lookUp(String stage, Table table, Schema emits, LookUp lookUp);
}
