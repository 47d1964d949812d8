package io.tidetable.core.serve;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.read.Reads;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;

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
                state.namedJobs().directory());
    }

    Reply epoch(Request.GetEpoch request) {
        return request.routingVersion() == state.routingVersion()
                        && request.members() == state.participants().size()
                ? new Reply.AtEpoch(request.id(), state.wholeEpoch())
                : new Reply.Refused(request.id(), Refusal.NOT_OWNER, "this node has another map");
    }
}
