package io.tidetable.core.read;

import io.tidetable.core.member.Spread;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;

/** P4: tells a client when an epoch is revealed, so that its callers are not shown one that another node still lacks. */
public final class EpochWaits {
    private final ClusterState state;
    private final Reads reads;

    public EpochWaits(ClusterState state, Reads reads) {
        this.state = state;
        this.reads = reads;
    }

    public void await(Request.AwaitEpoch request, Caller caller) {
        Spread.Mark mark =
                request.pooled() ? reads.spread().nearly() : reads.spread().fully();
        reads.await(
                request,
                caller,
                request.waitMillis(),
                () -> reached(mark, request.epoch()),
                () -> caller.reply(new Reply.AtEpoch(request.id(), mark.epoch(), mark.revealedInNanos())));
    }

    public void tellTime(Request.GetEpochTime request, Caller caller) {
        reads.whenAt(request.epoch(), state.intervalMillis(), request, caller, () -> {
            View view = reads.view();
            caller.reply(view.find(request.epoch())
                    .<Reply>map(epoch -> new Reply.EpochTime(
                            request.id(), epoch.timeMillis(), view.catalog().version(), epoch.unfinishedTables()))
                    .orElseGet(() -> Reads.gone(request.id(), request.epoch())));
        });
    }

    private boolean reached(Spread.Mark mark, long epoch) {
        if (mark.epoch() >= epoch) return true;
        if (state.wholeEpoch() >= epoch) mark.hurry();
        return false;
    }
}
