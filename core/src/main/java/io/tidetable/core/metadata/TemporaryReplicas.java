package io.tidetable.core.metadata;

import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The part of {@link ClusterState} that says who stands in for whom. It follows from the terms, and has no decisions of its own. */
final class TemporaryReplicas {
    private final Map<Integer, List<TemporaryReplica>> byPartition = new TreeMap<>();

    /** A fenced replica that has since been removed or replaced is left out. */
    List<TemporaryReplica> of(int partition, Nodes nodes) {
        List<TemporaryReplica> recorded = byPartition.get(partition);
        if (recorded == null) return List.of();
        return recorded.stream()
                .filter(temporaryReplica -> nodes.keepsHistory(temporaryReplica.fencedReplica()))
                .toList();
    }

    /** Pairs each in-sync member that is fenced with a newcomer. A pair ends when its temporary replica leaves or its fenced replica returns. */
    void assign(int partition, Placement old, List<Peer> replicaSet, Nodes nodes) {
        if (byPartition.isEmpty() && nodes.fencedWithHistory.isEmpty()) return;
        List<TemporaryReplica> before = of(partition, nodes);
        List<TemporaryReplica> after = new ArrayList<>(before);
        after.removeIf(
                pair -> !replicaSet.contains(pair.temporaryReplica()) || replicaSet.contains(pair.fencedReplica()));
        List<Peer> newcomers = new ArrayList<>(replicaSet);
        newcomers.removeAll(old.assigned().peers());
        before.forEach(pair -> newcomers.remove(pair.fencedReplica()));
        Iterator<Peer> newcomer = newcomers.iterator();
        for (Peer peer : old.assigned().peers()) {
            boolean fencedWithHistory = nodes.fencedWithHistory.contains(peer.name()) && nodes.keepsHistory(peer);
            if (fencedWithHistory
                    && !replicaSet.contains(peer)
                    && old.inSync().contains(peer.name())
                    && newcomer.hasNext()) after.add(new TemporaryReplica(partition, peer, newcomer.next()));
        }
        // An owner cannot give its place back, so its replica set is repaired.
        after.removeIf(pair -> pair.temporaryReplica().equals(replicaSet.getFirst()));
        put(partition, after);
    }

    /** A temporary replica that holds the whole history is a follower like any other. */
    void nowInSync(int partition, List<String> inSync) {
        List<TemporaryReplica> recorded = byPartition.get(partition);
        if (recorded == null) return;
        put(
                partition,
                recorded.stream()
                        .filter(pair -> !inSync.contains(pair.temporaryReplica().name()))
                        .toList());
    }

    Set<Integer> partitions() {
        return byPartition.keySet();
    }

    List<TemporaryReplica> all() {
        return byPartition.values().stream().flatMap(List::stream).toList();
    }

    void restore(List<TemporaryReplica> all) {
        all.forEach(pair -> byPartition
                .computeIfAbsent(pair.partition(), _ -> new ArrayList<>())
                .add(pair));
    }

    private void put(int partition, List<TemporaryReplica> temporaryReplicas) {
        if (temporaryReplicas.isEmpty()) byPartition.remove(partition);
        else byPartition.put(partition, temporaryReplicas);
    }
}
