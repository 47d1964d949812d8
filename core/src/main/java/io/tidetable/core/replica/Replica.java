package io.tidetable.core.replica;

import io.tidetable.core.idempotency.IdempotencyTable;
import io.tidetable.core.lineage.Arrivals;
import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.metadata.TemporaryReplica;
import io.tidetable.core.metadata.UncountedEpochs;
import io.tidetable.core.spi.engine.Rows;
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
 * Epochs change a serving replica, and {@link StandbyApplier} a standby. It has one writer at a time.
 */
public final class Replica {

    static final long NO_EPOCH = Long.MAX_VALUE;

    private final int partition;
    final Rows rows;
    final IdempotencyTable idempotency;

    /** Drops the ids that had expired when it was made. A base and its deltas together hold more than the owner ever did. */
    final Runnable expireLoadedIds;

    final PeakRows peak;
    final ReplayDebt debt;
    final Arrivals arrivals = new Arrivals();

    /** The last committed epoch that changed it. */
    long head;

    /** The size of that epoch's lineage, if this replica ran it as the owner. */
    long headBytes;

    /** The epoch that a standby has folded beyond its head, until it is known to have committed or is taken back. */
    Replay.@Nullable Folded ahead;

    /** The epoch that a standby is folding, has folded beyond its head or is taking back; else none. */
    long unsettledEpoch = NO_EPOCH;

    /**
     * The request ids of its head, which are not in the idempotency table yet. A standby's next fold adds them, and so does an owner's
     * next look at the idempotency table. Adding those of all partitions at the commit would keep updates waiting on every node at once.
     */
    IdempotencyTable.@Nullable Applied unfiled;

    /** Whether it has ever been level with its partition, and so may have readers. */
    boolean readable;

    /** The epoch of the last checkpoint that it was loaded from, or 0. */
    long restoredAt;

    /**
     * The first epoch that can be read: the newest readable one when it first was level, unless it was loaded from a later one, or
     * has folded one in place since. Any thread.
     */
    volatile long readableFrom;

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

    /** The replay debt that its checkpoint under way is to cover. */
    long coveredNanos;

    /** The epoch that the next delta may start from, or 0 if only a base can follow. */
    long deltaFrom;

    /** Whether it is due for a base, but has had the one that a head may have. Its next epoch then leaves lineage, even without input. */
    boolean needsNewHead;

    /** Until then it is neither built as a standby nor checkpointed, since a silent node is likely to come back for its place. */
    long coversUntilNanos;

    private @Nullable Placement dutyIn;
    private Duty duty = Duty.NONE;

    Replica(Context context, int partition) {
        this.partition = partition;
        rows = context.ports().engine().create(partition);
        peak = new PeakRows(rows);
        debt = new ReplayDebt(partition);
        noteWhomItCovers(context);
        idempotency = new IdempotencyTable(
                context.state().intervalNanos(),
                context.ports().engine().answerMemory(),
                context.ports().engine().keyMemory());
        long wholeEpoch = context.state().wholeEpoch();
        long timeMillis = context.state().committedMillis();
        UncountedEpochs uncounted = context.state().uncounted();
        expireLoadedIds = () -> idempotency.expire(wholeEpoch, timeMillis, uncounted);
    }

    /** Call when it is made, and when it begins to serve. Most silences are pauses, which end within a stall limit. */
    void noteWhomItCovers(Context context) {
        coversUntilNanos = context.now();
        for (TemporaryReplica claim : context.state().claims(partition))
            if (claim.place() <= 1
                    && context.state().nodes().fencedForSilence(claim.absentee().name()))
                coversUntilNanos = context.now() + context.tuning().stallAfter().toNanos();
    }

    public int partition() {
        return partition;
    }

    public Rows rows() {
        return rows;
    }

    /** For whoever is its writer, which is the protocol thread while it serves. */
    public IdempotencyTable idempotency() {
        fileRequestIds();
        return idempotency;
    }

    /** Frees its memory. For a worker, once nothing else has it. */
    void close() {
        rows.close();
        idempotency.close();
    }

    /** Remembered for as long as the placement stands, since each epoch asks several times for every standby. */
    @SuppressWarnings("ReferenceEquality")
    Duty duty(Context context) {
        Placement placement = context.state().placement(partition);
        if (placement != dutyIn) duty = Duty.of(context, partition, readable);
        dutyIn = placement;
        return duty;
    }

    public long head() {
        return head;
    }

    public boolean needsNewHead() {
        return needsNewHead;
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

    private void fileRequestIds() {
        if (unfiled != null) idempotency.add(unfiled);
        unfiled = null;
    }

    /** Call when an epoch that changed this partition has committed. */
    public void committed(long epoch, IdempotencyTable.Applied updates, long busyNanos, long lineageBytes, long now) {
        head = epoch;
        needsNewHead = false;
        fileRequestIds();
        if (updates.entries().length > 0) unfiled = updates;
        debt.add(busyNanos, lineageBytes, now);
        debt.noteGrowth(rows, lineageBytes);
        headBytes = lineageBytes;
    }
}
