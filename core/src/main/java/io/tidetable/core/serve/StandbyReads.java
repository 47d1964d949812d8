package io.tidetable.core.serve;

import io.tidetable.core.history.Replica;
import io.tidetable.core.member.Context;
import io.tidetable.core.port.Caller;
import io.tidetable.wire.Request;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads from standbys, at an epoch whose digests they have matched (R9). For some milliseconds after a commit a
 * standby is still folding. A read then gets the epoch before, if that is fresh and its session allows it, or else waits.
 */
final class StandbyReads {

    private final Context context;
    private final Reads reads;
    private volatile @Nullable View ofEpochBefore;

    StandbyReads(Context context, Reads reads) {
        this.context = context;
        this.reads = reads;
    }

    /** @param last the last view of an epoch that is no longer the newest */
    void superseded(View last) {
        ofEpochBefore = last;
    }

    /** Any thread. */
    void read(View seen, int partition, Request.Read request, Caller caller) {
        Replica standby = seen.standbys()[partition];
        if (standby == null) {
            caller.reply(seen.unserved(request.id(), partition));
            return;
        }
        View before = ofEpochBefore;
        if (canAnswer(seen, standby, request)) {
            answer(seen, standby, request, caller);
        } else if (before != null && context.now() <= before.freshUntilNanos() && canAnswer(before, standby, request)) {
            answer(before, standby, request, caller);
        } else {
            context.host().execute(() -> await(partition, request, caller));
        }
    }

    private static boolean canAnswer(View view, Replica standby, Request.Read request) {
        long newest = view.newest().epoch();
        long needed = request.exact() ? request.epoch() : Math.max(request.epoch(), standby.readableFrom());
        return needed <= newest && (request.exact() ? needed : newest) <= standby.readableThrough();
    }

    private void answer(View view, Replica standby, Request.Read request, Caller caller) {
        reads.answer(view, new View.Served(standby.rows(), standby.readableFrom()), request, caller);
    }

    private void await(int partition, Request.Read request, Caller caller) {
        reads.await(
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
