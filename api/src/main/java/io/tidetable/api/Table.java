package io.tidetable.api;

import java.time.Duration;

/** Rows by key, which stages fold records into and clients read and update. */
public interface Table extends Schema {
    /**
     * Makes each row vanish that long, in batch time, after its last write.
     *
     * <p>Every call that changes a row is a write, even if the row stays the same. If a row would expire in the very
     * epoch that applies an update to it, the update finds the old values, and renews the row. An expired row's memory
     * is freed over the following minutes.
     */
    Table expireAfter(Duration ttl);

    /**
     * Makes queries that order this table by that integer or double field take milliseconds, however large the table is. Once such a
     * query has been asked, each write to the table costs one more comparison.
     */
    Table rankBy(Field field);

    /**
     * As {@link #rankBy(Field)}, for queries that also test the group for one value, such as a country. The group is a field of any type
     * but a double or a vector. It may have up to 256 values; queries of further ones may read the whole table.
     */
    default Table rankBy(Field field, Field group) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks rankBy within a group");
    }

    /**
     * Declares a field that keeps the newest strings that were added. Clients read it as a list.
     *
     * <p>An update or an import may set the whole list, within its limits. A deploy may change the limits. If
     * {@code maxItems} shrinks, a row's list is cut at its next {@code add}, while updates and imports may still use
     * the larger limit.
     *
     * @param maxItemBytes the limit of one item, in UTF-8
     */
    CappedList cappedList(String name, int maxItems, int maxItemBytes);

    /** A distinct count that takes about 280 bytes a row, and is typically 4% off. */
    default DistinctCount distinctCount(String name) {
        return distinctCount(name, 256);
    }

    /**
     * Declares an integer field that estimates how many different values were added, and the bytes field {@code NAME_sketch}.
     *
     * <p>The estimate comes from an UltraLogLog sketch. To start a count again, delete the row, or set the count to 0
     * and the sketch to empty.
     *
     * @param sketchBytes a power of two from 16 to 65,536. Four times the bytes halve the error. A row keeps the size with which
     *     its count began.
     */
    DistinctCount distinctCount(String name, int sketchBytes);

    /**
     * The flow of this table's changes. Call it after declaring every stage that folds into the table.
     *
     * <p>Rows that expired before the deploy that added this call are not reported. A restore or an import without
     * changes does report an expired row that it replaces.
     */
    Changes changes();

    /** Gives each row a timer that runs on batch time, as a field of that name. */
    Timer timer(String name);

    /** The same, on the clock of the table's stages {@linkplain KeyedFlow#inEventTime in event time}. */
    Timer eventTimer(String name);

    /**
     * Lets other jobs keep {@linkplain JobBuilder#copyOf copies} of these fields. It sends the table's {@link #changes} to the output
     * {@code TABLE_feed}, so call it after declaring every stage that folds into the table.
     *
     * <p>Each write makes a record, so combine the writes to busy rows.
     *
     * @param keepFor for how long the changes are held in memory. A follower that falls further behind loads the whole table again.
     */
    Table publish(Duration keepFor, Field... fields);

    /** As {@link #keepHistory(Duration, int, Field...)}, with up to 1,000 changes for each row. */
    default Table keepHistory(Duration keepFor, Field... fields) {
        return keepHistory(keepFor, 1000, fields);
    }

    /**
     * Keeps each change of these fields for that long in batch time, with its time, its cause and the account that made it. Clients
     * can list a row's changes, and read the fields as they were at a past time.
     *
     * @param mostChanges a row keeps only this many of its newest changes: up to 10,000
     */
    default Table keepHistory(Duration keepFor, int mostChanges, Field... fields) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks keepHistory");
    }

    /**
     * Lets queries find the rows that have a given value in this string, bytes or integer field, without reading the table. The
     * index takes in the rows that exist when it is deployed.
     *
     * <p>The index is the table {@code TABLE:index:FIELD}, with a row of about 60 bytes for each value, beside the
     * value and its keys. It follows imports and expiry, and is backed up and erased like any table. A deploy without
     * the index needs no flag and frees its rows, so an index that comes back is built anew.
     */
    default Table index(Field field) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks index");
    }

    /**
     * As {@link #changes}, but each row that exists at the deploy comes first, exactly once, as if an import had just made it. So a new
     * table that is derived from this flow covers all rows.
     *
     * <p>An existing row comes as an {@code UPDATE} for which {@code existed()} is false, with the values that it has
     * when its turn comes. Its earlier changes are not given apart. A restore brings the derived tables along, and
     * gives no row again. A flow that is deployed together with its table has no row of progress.
     *
     * @param name tells the flow from the table's others. It starts with the first job that has this name, and goes on in later ones.
     */
    default Changes changesWithExistingRows(String name) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks changesWithExistingRows");
    }
}
