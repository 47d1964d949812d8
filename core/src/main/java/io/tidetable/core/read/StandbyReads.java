package io.tidetable.core.read;

import io.tidetable.core.member.Context;
import io.tidetable.core.replica.Replica;
import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Request;

/**
 * Answers reads from standbys, at an epoch whose digests they have matched (R9). For some milliseconds after a commit a
 * standby is still folding, and reads wait: the epoch before would take a Redis pool, which has no token, back in time.
 */
final class StandbyReads {

    private final Context context;
    private final Reads reads;
    private final Waiters waiters;

    StandbyReads(Context context, Reads reads, Waiters waiters) {
        this.waiters = waiters;
        this.context = context;
        this.reads = reads;
    }

    /** Any thread. */
    void read(View newest, int partition, Request.Read request, Caller caller) {
        Replica standby = newest.standbys()[partition];
        if (standby == null) {
            caller.reply(newest.unserved(request.id(), partition));
            return;
        }
        View seen = reads.viewFor(request, Math.max(request.epoch(), standby.readableFrom()), newest);
        if (canAnswer(seen, standby, request))
            reads.answer(seen, new View.Served(standby.rows(), standby.readableFrom()), request, caller);
        else context.host().execute(() -> await(partition, request, caller));
    }

    private static boolean canAnswer(View view, Replica standby, Request.Read request) {
        long newest = view.newest().epoch();
        long needed = request.exact() ? request.epoch() : Math.max(request.epoch(), standby.readableFrom());
        return needed <= newest && (request.exact() ? needed : newest) <= standby.readableThrough();
    }

    private void await(int partition, Request.Read request, Caller caller) {
        waiters.await(
                partition,
                request,
                caller,
                request.waitMillis(),
                () -> {
                    Replica standby = reads.view().standbys()[partition];
                    return standby == null || canAnswer(reads.view(), standby, request);
                },
                () -> reads.readAnyCopy(request, caller));
    }
}
