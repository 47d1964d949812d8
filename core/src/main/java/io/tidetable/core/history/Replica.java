package io.tidetable.core.history;

import io.tidetable.core.port.Rows;

/**
 * One partition in this node's memory, as its owner or as an heir that is warming up.
 *
 * <pre>
 * loading -> (caught up <-> replaying, as an heir) -> serving
 * loading -> diverged -> serving, once an operator has accepted it
 * diverged, as an heir -> dropped, once the owner has a newer checkpoint to start from
 * </pre>
 *
 * A serving replica has readers, so it never replays again: only epochs change it.
 */
public final class Replica {
    final Rows rows;
    final RequestLedger ledger = new RequestLedger();
    final ReplayDebt debt = new ReplayDebt();

    /** The last epoch that changed it. */
    long head;

    /** The first epoch that can be read: the committed one when it began to serve. */
    long readableFrom;

    boolean loading;
    boolean inEpoch;
    boolean serving;

    /** Why it is not caught up, if an operator should know. */
    String problem = "";

    boolean diverged;

    /** A checkpoint after this epoch would spare a new load some of the replay that diverged. */
    long divergedAfter;

    /** The epoch that a checkpoint is reading, or 0. */
    long pinned;

    /** The epoch that the next delta may start from, or 0 if only a base can follow. */
    long deltaFrom;

    Replica(Rows rows) {
        this.rows = rows;
    }

    public int partition() {
        return rows.partition();
    }

    public Rows rows() {
        return rows;
    }

    public RequestLedger ledger() {
        return ledger;
    }

    public long head() {
        return head;
    }

    public long readableFrom() {
        return readableFrom;
    }

    /** While an epoch has it, even an aborted one, it is not closed. */
    public void inEpoch(boolean inEpoch) {
        this.inEpoch = inEpoch;
    }

    /** Call when an epoch that changed this partition has committed. */
    public void committed(long epoch, RequestLedger.Applied updates, long busyNanos, long lineageBytes, long now) {
        head = epoch;
        ledger.add(updates);
        debt.add(busyNanos, lineageBytes, now);
    }
}
