package io.tidetable.core.epoch;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Layout;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.replica.Replica;
import io.tidetable.core.spi.cluster.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The partitions that this node owns, in groups: the partitions of a group share a replica set, so their lineage travels
 * together. It is worked out once for each layout, and never changes, so any thread may read it.
 */
final class PartitionGroups {
    private final Layout layout;
    private final List<Replica> replicas;
    private final int count;

    /** By partition, its place among the replicas. */
    private final int[] places;

    // By place.
    private final int[] groups;
    private final long[] terms;

    /** @param replicas those of all the partitions that this node owns */
    PartitionGroups(Context context, List<Replica> replicas) {
        ClusterState state = context.state();
        this.replicas = replicas;
        layout = state.layout();
        int self = layout.owners().indexOf(context.self());
        if (IntStream.of(layout.routing().nodeOfPartition())
                        .filter(node -> node == self)
                        .count()
                != replicas.size())
            throw new IllegalStateException(
                    "epoch " + state.nextEpoch() + " opened before this node had all its partitions");
        places = new int[state.partitions()];
        groups = new int[replicas.size()];
        terms = new long[replicas.size()];
        Map<List<Peer>, Integer> numbers = new HashMap<>();
        for (int place = 0; place < replicas.size(); place++) {
            int partition = replicas.get(place).partition();
            ReplicaSet replicaSet = state.placement(partition).assigned();
            places[partition] = place;
            groups[place] = numbers.computeIfAbsent(replicaSet.peers(), _ -> numbers.size());
            terms[place] = replicaSet.term();
        }
        count = numbers.size();
    }

    @SuppressWarnings("ReferenceEquality") // Each stays the same object for as long as it holds.
    boolean isOf(Layout current, List<Replica> serving) {
        return layout == current && replicas == serving;
    }

    int count() {
        return count;
    }

    List<Replica> replicas() {
        return replicas;
    }

    int placeOf(int partition) {
        return places[partition];
    }

    int group(int place) {
        return groups[place];
    }

    long term(int place) {
        return terms[place];
    }
}
