package io.tidetable.core.serve;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.read.Reads;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.function.IntPredicate;

/** Tells clients who owns what, and which epoch is the newest. On the protocol thread. */
final class ClusterMaps {
    private final ClusterState state;
    private final Reads reads;

    ClusterMaps(ClusterState state, Reads reads) {
        this.state = state;
        this.reads = reads;
    }

    Reply.ClusterMap map(long id) {
        return new Reply.ClusterMap(
                id,
                state.cluster(),
                state.routingVersion(),
                state.wholeEpoch(),
                state.intervalMillis(),
                state.participants().stream()
                        .map(member ->
                                new Reply.Endpoint(member.name(), member.peer().address()))
                        .toList(),
                state.ownerPlaces(),
                state.job().catalog(),
                !reads.holdsReadLease(),
                state.namedJobs().directory(),
                Reply.Withheld.NOTHING);
    }

    /** @param hasPendingUpdates by a table's number */
    Reply epoch(Request.GetEpoch request, IntPredicate hasPendingUpdates) {
        // A partition that changes hands may have updates that its new owner has yet to hear of.
        for (int table : request.settledTables())
            if (!state.layout().settled() || hasPendingUpdates.test(table))
                return new Reply.Refused(request.id(), Refusal.UNAVAILABLE, "updates may be waiting for an epoch");
        return request.routingVersion() == state.routingVersion()
                        && request.members() == state.participants().size()
                ? new Reply.AtEpoch(request.id(), state.wholeEpoch())
                : new Reply.Refused(request.id(), Refusal.NOT_OWNER, "this node has another map");
    }
}
