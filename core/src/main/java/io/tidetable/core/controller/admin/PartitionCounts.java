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
 * @param fewestHosts the least number of machines that have all three copies of some partition
 */
record PartitionCounts(
        long version,
        Map<String, int[]> places,
        List<Integer> owners,
        int recovering,
        int shortOfCopies,
        int moving,
        int fewestHosts) {
    static PartitionCounts of(ClusterState state) {
        Map<String, int[]> places = new HashMap<>();
        int recovering = 0;
        int shortOfCopies = 0;
        int moving = 0;
        int fewestHosts = ReplicaSet.SIZE;
        for (int partition = 0; partition < state.partitions(); partition++) {
            Placement placement = state.placement(partition);
            List<Peer> replicaSet = placement.assigned().peers();
            for (int place = 0; place < replicaSet.size(); place++)
                places.computeIfAbsent(replicaSet.get(place).name(), _ -> new int[ReplicaSet.SIZE])[place]++;
            if (replicaSet.size() == ReplicaSet.SIZE)
                fewestHosts = Math.min(fewestHosts, (int)
                        replicaSet.stream().map(Peer::host).distinct().count());
            boolean moves = state.movesAsPlanned(partition);
            if (moves || placement.hasTransferTarget()) moving++;
            if (moves) continue;
            boolean settled = state.settled(partition);
            if (!settled) recovering++;
            if (!placement.fullyCopied() || (!settled && !replicaSet.stream().allMatch(state::isMember)))
                shortOfCopies++;
        }
        List<Integer> owners = state.layout().ownersAmong(state.members());
        return new PartitionCounts(state.version(), places, owners, recovering, shortOfCopies, moving, fewestHosts);
    }
}
