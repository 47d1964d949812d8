package io.tidetable.core.serve;

import io.tidetable.core.log.OwnedLogs;
import io.tidetable.core.member.Context;
import io.tidetable.core.port.Caller;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;

/**
 * P4 for a client whose calls come through several nodes and carry no token: the owner, which has seen every update of the
 * row, holds the read back until those of the client's account have committed.
 */
public final class OwnReads {
    private final Context context;
    private final Reads reads;
    private final OwnedLogs logs;

    public OwnReads(Context context, Reads reads, OwnedLogs logs) {
        this.context = context;
        this.reads = reads;
        this.logs = logs;
    }

    /** Any thread. A row with no such update is read at once. */
    void read(Request.Read read, String account, Caller caller) {
        View seen = reads.view();
        int partition = Partitioning.of(read.table(), read.key(), seen.served().length);
        long row = RowUpdate.rowHash(read.table(), read.key());
        if (read.exact() || logs.surelyHolds(seen.newest().epoch(), partition, account, row)) {
            reads.read(read, caller);
            return;
        }
        Runnable afterUpdates = () -> reads.read(atLeast(logs.lastStamp(account, row), read), caller);
        context.host()
                .execute(() ->
                        reads.await(read, caller, read.waitMillis(), () -> !logs.lacksTail(partition), afterUpdates));
    }

    private static Request.Read atLeast(long epoch, Request.Read read) {
        return new Request.Read(
                read.id(),
                read.cluster(),
                read.table(),
                read.key(),
                Math.max(epoch, read.epoch()),
                false,
                read.waitMillis());
    }
}
