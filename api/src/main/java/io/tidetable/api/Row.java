package io.tidetable.api;

/** A key's row in a fold. The first write makes it, if it is missing. */
public interface Row extends RowView, MutableTuple {
    /** Removes the row. A later write starts a fresh one. */
    void delete();

    /** Sets the timer, or moves it, to a time above 0 in milliseconds since 1970. One that has passed is due at once. */
    void setTimer(Timer timer, long timeMillis);

    /** If it is not set, this only renews an existing row's TTL. Deleting the row cancels its timers too. */
    void cancelTimer(Timer timer);
}
