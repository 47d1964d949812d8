package io.tidetable.core.history;

import io.tidetable.core.port.Rows;
import org.jspecify.annotations.Nullable;

/**
 * One partition in this node's memory, as its owner or as a standby.
 *
 * <pre>
 * loading -> standby <-> serving
 * standby -> loading, when it has missed some lineage
 * standby -> spoiled, when a digest differs or memory is short; an empty replica then takes its place
 * loading -> diverged -> serving, for an owner, once an operator has accepted it
 * </pre>
 *
 * Epochs change a serving replica, and {@link Folds} a standby. It has one writer at a time.
 */
public final class Replica {

    static final long NO_EPOCH = Long.MAX_VALUE;

    final Rows rows;
    final RequestLedger ledger = new RequestLedger();
    final ReplayDebt debt = new ReplayDebt();
    final Arrivals arrivals = new Arrivals();

    /** The last committed epoch that changed it. */
    long head;

    /** The epoch that a standby has folded beyond its head, until it is known to have committed or is taken back. */
    Replay.@Nullable Folded ahead;

    /** The epoch that a standby is folding, has folded beyond its head or is taking back; else none. */
    long unsettledEpoch = NO_EPOCH;

    /** The request ids of a standby's head. The next fold adds them to the ledger, which spares the protocol thread. */
    RequestLedger.@Nullable Applied unfiled;

    /** Whether it has ever been level with its partition, and so may have readers. */
    boolean readable;

    /** The first epoch that can be read: the committed one when it first was level. */
    long readableFrom;

    /** The last epoch that can be read while it is not serving. */
    private volatile long readableThrough = -1;

    boolean loading;
    boolean folding;
    boolean inEpoch;
    boolean serving;

    /** Its rows are of no more use, and are freed as soon as no worker has them. */
    boolean spoiled;

    /** Why it is not level, if an operator should know. */
    String problem = "";

    boolean diverged;

    /** The epoch whose replay gave another digest, or 0. A standby is only built from a checkpoint that covers it. */
    long differedAt;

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

    /** R9: a standby has matched every digest up to this committed epoch. Any thread. */
    public long readableThrough() {
        return readableThrough;
    }

    /** While an epoch has it, even an aborted one, it is not closed. */
    public void inEpoch(boolean inEpoch) {
        this.inEpoch = inEpoch;
    }

    /** Whether a worker may be writing its rows. */
    boolean busy() {
        return loading || folding || inEpoch;
    }

    /** Versions of an aborted epoch would show at every later one, until a worker has taken them back. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the protocol thread writes it.
    void readableUpTo(long epoch) {
        long clean = inEpoch ? head : Math.min(epoch, unsettledEpoch - 1);
        readableThrough = Math.max(readableThrough, clean);
    }

    /** For whoever is its writer. */
    void fileRequestIds() {
        if (unfiled != null) ledger.add(unfiled);
        unfiled = null;
    }

    /** Call when an epoch that changed this partition has committed. */
    public void committed(long epoch, RequestLedger.Applied updates, long busyNanos, long lineageBytes, long now) {
        head = epoch;
        ledger.add(updates);
        debt.add(busyNanos, lineageBytes, now);
    }
}
