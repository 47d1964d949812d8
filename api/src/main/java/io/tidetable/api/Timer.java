package io.tidetable.api;

/**
 * A timer that each row of a table has. It is an integer field of the row, which holds when the timer is due, in
 * milliseconds since 1970, or 0 while it is not set. So clients can read it, an update can set it, and it goes with its row.
 *
 * <p>Within a partition, timers fire in the order of their due times, and a row's timers of equal time in the order of
 * their fields. A job with timers runs epochs even without input.
 *
 * <p>A firing that fails leaves a mark in the field: a number of -7,000,000,000,000,000 or less, which backups and
 * exports keep.
 *
 * <p>During a restore, no timer fires until all rows are loaded. If a row would have expired since the backup, its
 * overdue timer still fires, and its new TTL counts from the timer's due time. It counts from the firing instead if
 * timers were paused, or if the earlier expiry would lose another of the row's timers.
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
