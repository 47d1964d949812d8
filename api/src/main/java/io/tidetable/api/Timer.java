package io.tidetable.api;

/**
 * A timer that each row of a table has. It is an integer field of the row, which holds when the timer is due, in
 * milliseconds since 1970, or 0 while it is not set. So clients can read it, an update can set it, and it goes with its row.
 */
public interface Timer {
    /** In the record that the timer's stage gets, the row's key. */
    StringField key();

    /** In that record, the time for which the timer was set. */
    IntegerField time();

    /**
     * Declares the stage that runs, once, for each row whose timer falls due. The timer is no longer set by then, and the
     * fold may set it again. If the fold throws, the firing becomes a dead letter.
     */
    Flow onFire(String stage, KeyedFlow.Fold fold);

    Flow onFire(String stage, Schema emits, KeyedFlow.Fold fold);
}
