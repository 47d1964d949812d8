package io.tidetable.core.controller.admin;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.spi.cluster.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the status says of the partitions, as of one version of the state.
 *
 * @param places by name, how many partitions a node has in each of a replica set's places
 * @param owners for each partition, its owner's index among the members, or -1
 */
record PartitionCounts(
        long version, Map<String, int[]> places, List<Integer> owners, int recovering, int shortOfCopies, int moving) {
    static PartitionCounts of(ClusterState state) {
        Map<String, int[]> places = new HashMap<>();
        int recovering = 0;
        int shortOfCopies = 0;
        int moving = 0;
        for (int partition = 0; partition < state.partitions(); partition++) {
            Placement placement = state.placement(partition);
            List<Peer> replicaSet = placement.assigned().peers();
            for (int place = 0; place < replicaSet.size(); place++)
                places.computeIfAbsent(replicaSet.get(place).name(), _ -> new int[ReplicaSet.SIZE])[place]++;
            boolean moves = state.movesAsPlanned(partition);
            if (moves || placement.hasTransferTarget()) moving++;
            if (moves) continue;
            boolean settled = state.settled(partition);
            if (!settled) recovering++;
            if (!placement.fullyCopied() || (!settled && !replicaSet.stream().allMatch(state::isMember)))
                shortOfCopies++;
        }
        List<Integer> owners = state.layout().ownersAmong(state.members());
        return new PartitionCounts(state.version(), places, owners, recovering, shortOfCopies, moving);
    }
}
