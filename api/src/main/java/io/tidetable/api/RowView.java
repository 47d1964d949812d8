package io.tidetable.api;

/** A key's row. If it is missing or has expired, every field reads as its default. */
public interface RowView extends Tuple {
    boolean exists();

    /** When that timer of the row is due, or 0 if it is not set. */
    long timer(Timer timer);
}
