package io.tidetable.core.read;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.function.BooleanSupplier;

/** P4: tells a client when an epoch has spread, so that its callers are not shown one that another node still lacks. */
public final class EpochWaits {
    private final ClusterState state;
    private final Reads reads;
    private long digestedRoutingVersion = -1;
    private long ownersDigest;

    public EpochWaits(ClusterState state, Reads reads) {
        this.state = state;
        this.reads = reads;
    }

    public void await(Request.AwaitEpoch request, Caller caller) {
        // A client whose map is from before a node became an owner would not ask that node, and nothing else would tell
        // it so.
        BooleanSupplier otherOwners =
                () -> request.owners() != Request.AwaitEpoch.ANY_OWNERS && request.owners() != ownersDigest();
        reads.await(
                request,
                caller,
                request.waitMillis(),
                () -> otherOwners.getAsBoolean() || reached(request.epoch()),
                () -> caller.reply(
                        otherOwners.getAsBoolean()
                                ? new Reply.Refused(request.id(), Refusal.NOT_OWNER, "this node knows of other owners")
                                : new Reply.AtEpoch(request.id(), reads.spread().epoch())));
    }

    private boolean reached(long epoch) {
        if (reads.spread().epoch() >= epoch) return true;
        if (state.wholeEpoch() >= epoch) reads.spread().hurry();
        return false;
    }

    private long ownersDigest() {
        if (digestedRoutingVersion != state.routingVersion()) {
            digestedRoutingVersion = state.routingVersion();
            ownersDigest = Request.AwaitEpoch.digest(
                    state.layout().owners().stream().map(Peer::address).toList());
        }
        return ownersDigest;
    }
}
