package io.tidetable.core.wal;

import io.netty.buffer.ByteBuf;
import io.tidetable.core.member.Context;
import io.tidetable.core.spi.Caller;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries updates from the network threads to the protocol thread. A lone update goes at once. A stream of them is taken
 * in commit groups, so that wake-ups, messages and fsyncs are paid once for each commit group. The queue is bounded by the limit on each caller's requests in flight.
 */
final class UpdateInbox {
    /** A flood must not keep the protocol thread from its other work. */
    private static final int MAX_PER_COMMIT_GROUP = 2048;

    /** A larger commit group shares its packets well enough. */
    private static final int MOST_STRETCHED = 32;

    private static final int SPARE_BATCHES = 4;

    private final Context context;
    private final GroupCommit groupCommit;
    private final long lingerNanos;
    private final Consumer<UpdateBatch> taker;

    // Guarded by this.
    private final Deque<UpdateBatch> batches = new ArrayDeque<>();
    private final Deque<UpdateBatch> spares = new ArrayDeque<>();
    private boolean commitGroupDue;

    UpdateInbox(Context context, GroupCommit groupCommit, Consumer<UpdateBatch> taker) {
        this.context = context;
        this.groupCommit = groupCommit;
        this.taker = taker;
        lingerNanos = context.tuning().updateLinger().toNanos();
    }

    /** Any thread. */
    void add(ByteBuf in, int at, int length, Caller caller, Updates.Check check) {
        synchronized (this) {
            if (batches.isEmpty() || !batches.getLast().hasRoomFor(length))
                batches.add(spares.isEmpty() ? new UpdateBatch() : spares.removeLast());
            batches.getLast().add(in, at, length, caller, check);
            if (commitGroupDue) return;
            commitGroupDue = true;
        }
        context.host().executeUrgently(this::commitGroup);
    }

    private void commitGroup() {
        // Waiting gains nothing for a lone caller, whose updates neither come together nor overlap.
        int taken = drain();
        boolean hasCompany = taken > 1 || groupCommit.busy();
        long commitGroupNanos = hasCompany ? lingerNanos / context.host().lingerDivisor() : 0;
        long stretchedNanos = hasCompany && taken <= MOST_STRETCHED ? groupCommit.stretchedNanos() : 0;
        // Slow appends come too far apart for a follower's sync, or a caller's answers, to wait for them all.
        groupCommit.flush(stretchedNanos > 0 ? 0 : commitGroupNanos);
        commitGroupNanos = Math.max(commitGroupNanos, stretchedNanos);
        if (commitGroupNanos > 0) {
            context.host()
                    .urgentlyAfter(
                            GroupCommit.untilNext(context.host().wallNanos(), commitGroupNanos), this::commitGroup);
            return;
        }
        if (!rest()) context.host().urgentlyAfter(0, this::commitGroup);
    }

    /** Leaves the next commit group to the next update, unless one has come already. */
    private synchronized boolean rest() {
        commitGroupDue = !batches.isEmpty();
        return !commitGroupDue;
    }

    private int drain() {
        int taken = 0;
        for (UpdateBatch batch; taken < MAX_PER_COMMIT_GROUP && (batch = nextBatch()) != null; ) {
            taker.accept(batch);
            taken += batch.size();
            batch.clear();
            keep(batch);
        }
        return taken;
    }

    private synchronized @Nullable UpdateBatch nextBatch() {
        return batches.poll();
    }

    private synchronized void keep(UpdateBatch emptied) {
        if (spares.size() < SPARE_BATCHES) spares.add(emptied);
    }

    /** Takes what has arrived, and says whether more is left. */
    boolean takeNow() {
        drain();
        groupCommit.flush(0);
        synchronized (this) {
            return !batches.isEmpty();
        }
    }
}
