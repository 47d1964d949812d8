package io.tidetable.api;

/** A key's row. If it is missing or has expired, every field reads as its default. */
public interface RowView extends Tuple {
    boolean exists();
}
