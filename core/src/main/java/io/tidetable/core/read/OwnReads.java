package io.tidetable.core.read;

import io.tidetable.core.member.Context;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.wal.OwnedLogs;
import io.tidetable.core.wal.copy.HiddenUpdates;
import io.tidetable.core.wal.copy.LogCopies;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.OptionalLong;

/**
 * P4 for a client whose calls come through several nodes and carry no token: the owner, which has seen every update of the
 * row, holds the read back until those of the client's account have committed.
 */
public final class OwnReads {
    private final Context context;
    private final Reads reads;
    private final OwnedLogs logs;
    private final LogCopies copies;
    private final HiddenUpdates hidden;

    public OwnReads(Context context, Reads reads, OwnedLogs logs, LogCopies copies, HiddenUpdates hidden) {
        this.hidden = hidden;
        this.context = context;
        this.reads = reads;
        this.logs = logs;
        this.copies = copies;
    }

    /** A row with no such update is read at once. Another node may own the row by now, unless the read has passed the {@link WitnessGate}. Any thread. */
    public void read(Request.Read read, String account, Caller caller) {
        View newest = reads.view();
        View seen = reads.viewFor(read, read.epoch(), newest);
        int partition = Partitioning.of(read.table(), read.key(), seen.served().length);
        long row = RowUpdate.rowHash(read.table(), read.key());
        boolean logKnows = newest.ranNewest(partition) || seen.newest().equals(newest.newest());
        if (read.exact() || (logKnows && surelyHolds(seen.newest().epoch(), partition, account, row))) {
            // This epoch may be hidden again by the time of the read, if its reveal is put off.
            reads.read(
                    read.options().pooled() && !read.exact()
                            ? atLeast(seen.newest().epoch(), read)
                            : read,
                    caller);
            return;
        }
        Runnable afterUpdates = () -> {
            // A node that has no log knows of no updates, and might own the row by the time that the caller has room
            // for it.
            if (logs.owns(partition)) reads.read(atLeast(epochHolding(partition, account, row), read), caller);
            else caller.reply(reads.view().unserved(read.id(), partition));
        };
        context.host()
                .execute(() ->
                        reads.await(read, caller, read.waitMillis(), () -> !logs.lacksTail(partition), afterUpdates));
    }

    private long epochHolding(int partition, String account, long row) {
        long logged = logs.lastStamp(account, row);
        return reads.view().ranNewest(partition)
                ? logged
                : Math.max(logged, hidden.epochNeeded(partition, account, row));
    }

    /** True only if that epoch holds all the account's updates of the row. Any thread. */
    boolean surelyHolds(long epoch, int partition, String account, long rowHash) {
        return logs.surelyHolds(epoch, partition, account, rowHash);
    }

    /** An update is only acknowledged once the standby has it, in its copy of the log or in lineage, so a standby can hold the read back too. Any thread. */
    public void readAnyCopy(Request.Read read, String account, Caller caller) {
        int partition = Partitioning.of(read.table(), read.key(), reads.view().served().length);
        if (reads.view().served()[partition] != null) read(read, account, caller);
        else if (read.exact()) reads.readAnyCopy(read, caller);
        else context.host().execute(() -> readAsStandby(read, partition, account, caller));
    }

    private void readAsStandby(Request.Read read, int partition, String account, Caller caller) {
        long row = RowUpdate.rowHash(read.table(), read.key());
        OptionalLong needed = copies.epochHolding(partition, account, row);
        if (needed.isPresent())
            reads.readAnyCopy(
                    atLeast(Math.max(needed.getAsLong(), hidden.epochNeeded(partition, account, row)), read), caller);
        else
            caller.reply(new Reply.Refused(read.id(), Refusal.NOT_OWNER, "this node has no copy of the row's updates"));
    }

    private static Request.Read atLeast(long epoch, Request.Read read) {
        return new Request.Read(
                        read.id(),
                        read.cluster(),
                        read.table(),
                        read.key(),
                        Math.max(epoch, read.epoch()),
                        false,
                        read.waitMillis())
                .with(read.options())
                .of(read.fields());
    }

    /** Whether this node may have acknowledged an update of the table that its newest epoch lacks. On the protocol thread. */
    public boolean anyPendingIn(int table) {
        return logs.anyPendingIn(table);
    }
}
