package io.tidetable.api;

/** A key's row in a fold. The first write makes it, if it is missing. */
public interface Row extends RowView, MutableTuple {
    /** Removes the row. A later write starts a fresh one. */
    void delete();
}
