package io.tidetable.api;

/** A key's row in a fold. The first write makes it, if it is missing. */
public interface Row extends RowView, MutableTuple {
    /** Removes the row. A later write starts a fresh one. */
    void delete();

    /** Sets the timer, or moves it, to a time above 0 in milliseconds since 1970. One that has passed is due at once. */
    void setTimer(Timer timer, long timeMillis);

    /**
     * Also calls off a firing that has failed and waits as a dead letter, so call it without asking whether the timer is set. With
     * nothing to cancel, it only renews an existing row's TTL. Deleting the row cancels its timers too.
     */
    void cancelTimer(Timer timer);
}
