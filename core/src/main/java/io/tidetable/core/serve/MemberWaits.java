package io.tidetable.core.serve;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.read.Reads;
import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.concurrent.TimeUnit;

/** Tells clients at once when the cluster goes on without a member, whose silence they could not tell from a long epoch. On the protocol thread. */
final class MemberWaits {
    private static final int MAX_WAIT_MILLIS = 10_000;

    private final Context context;
    private final ClusterState state;
    private final Reads reads;
    private final ClusterMaps maps;
    private long digestedVersion = -1;
    private int digest;

    MemberWaits(Context context, Reads reads, ClusterMaps maps) {
        this.context = context;
        this.reads = reads;
        this.maps = maps;
        state = context.state();
    }

    void await(Request.AwaitMembers request, Caller caller) {
        int waitMillis = Math.clamp(request.waitMillis(), 0, MAX_WAIT_MILLIS);
        long endNanos = context.now() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
        reads.await(
                request,
                caller,
                2 * MAX_WAIT_MILLIS,
                () -> haveChanged(request) || context.now() >= endNanos,
                () -> caller.reply(haveChanged(request) ? maps.map(request.id()) : new Reply.Done(request.id())));
    }

    private boolean haveChanged(Request.AwaitMembers request) {
        if (state.routingVersion() <= request.routingVersion()) return false;
        if (digestedVersion != state.version()) {
            digestedVersion = state.version();
            digest = Request.AwaitMembers.digest(state.participants().stream()
                    .map(member -> member.peer().address())
                    .toList());
        }
        return digest != request.digest();
    }
}
