package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Routing;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What follows from the placements.
 *
 * @param owners the incarnations that own partitions, in routing order
 * @param unsettled how many partitions lack an active segment on three members
 * @param routable whether every partition has a member for its owner, so that input can be sent ahead of a recovery's end
 * @param staffed whether every partition has three members for its replica set, so that an epoch can run while their segments start
 * @param recovering whether some partition is unsettled because a member of its replica set was lost or fenced, and not for a planned move
 */
public record Layout(
        List<Peer> owners, Routing routing, int unsettled, boolean routable, boolean staffed, boolean recovering) {
    static Layout of(ClusterState state) {
        Map<Peer, Integer> indexes = new LinkedHashMap<>();
        int[] nodeOfPartition = new int[state.partitions()];
        int unsettled = 0;
        boolean staffed = nodeOfPartition.length > 0;
        boolean recovering = false;
        for (int partition = 0; partition < nodeOfPartition.length; partition++) {
            ReplicaSet replicaSet = state.placement(partition).assigned();
            nodeOfPartition[partition] =
                    replicaSet.term() == 0 ? -1 : indexes.computeIfAbsent(replicaSet.owner(), _ -> indexes.size());
            if (state.settled(partition)) continue;
            unsettled++;
            staffed &= replicaSet.term() > 0 && state.areMembers(replicaSet);
            for (Peer peer : state.placement(partition).active().peers())
                recovering |= !state.isMember(peer) || state.nodes().fencedWithHistory(peer.name());
        }
        boolean routable = IntStream.of(nodeOfPartition).allMatch(node -> node >= 0)
                && indexes.keySet().stream().allMatch(state::isMember);
        return new Layout(
                List.copyOf(indexes.keySet()),
                new Routing(nodeOfPartition, indexes.size()),
                unsettled,
                routable,
                staffed,
                recovering);
    }

    /** For each partition, its owner's index among those members, or -1. */
    public List<Integer> ownersAmong(Collection<Member> members) {
        List<Peer> nodes = members.stream().map(Member::peer).toList();
        int[] indexes = owners.stream().mapToInt(nodes::indexOf).toArray();
        return IntStream.of(routing.nodeOfPartition())
                .map(node -> node < 0 ? -1 : indexes[node])
                .boxed()
                .toList();
    }

    /** Whether an epoch can commit. */
    public boolean settled() {
        return unsettled == 0 && !owners.isEmpty();
    }
}
