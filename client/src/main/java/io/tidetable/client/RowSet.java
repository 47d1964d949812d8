package io.tidetable.client;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The answers to a {@link ReadSet}, by their places in it, all at one epoch. */
public interface RowSet {
    int size();

    long epoch();

    /** As in {@link ReadResult}. */
    boolean stale(int place);

    /** Whether any row of the places {@code from} up to {@code to} is stale. */
    default boolean anyStale(int from, int to) {
        for (int place = from; place < to; place++) if (stale(place)) return true;
        return false;
    }

    /** Null unless that read failed, which only {@link Session#readEachAsync} lets pass. The place then holds nothing else. */
    @Nullable
    RefusedException failure(int place);

    boolean found(int place);

    /** The chosen fields, of a missing row too. */
    Schema schema(int place);

    /** Null if there is no such row. */
    default @Nullable Row row(int place) {
        return found(place) ? new Row(schema(place), Arrays.copyOfRange(bytes(), start(place), end(place))) : null;
    }

    /** Holds all the rows in their packed form, for a caller that wants no copies. It must not be changed. */
    byte[] bytes();

    int start(int place);

    int end(int place);

    /** The sum of the rows' {@link Row#sizeBytes}, with at least eight bytes for each field. */
    long sizeBytes();
}
