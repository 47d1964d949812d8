package io.tidetable.core.metadata;

import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The part of {@link ClusterState} that says who stands in for whom. It follows from the terms, and has no decisions of its own. */
final class TemporaryReplicas {
    private final Map<Integer, List<TemporaryReplica>> byPartition = new TreeMap<>();

    /** Those whose absentee still counts as a copy. */
    List<TemporaryReplica> of(int partition, Nodes nodes) {
        return select(partition, nodes::keepsHistory);
    }

    /** Those whose absentee is to get its place back. One that restarts is among them, though its disk is not trusted (R13). */
    List<TemporaryReplica> claims(int partition, Nodes nodes) {
        return select(partition, absentee -> nodes.keepsHistory(absentee) || nodes.awaited.contains(absentee));
    }

    private List<TemporaryReplica> select(int partition, Predicate<Peer> absentees) {
        List<TemporaryReplica> recorded = byPartition.get(partition);
        if (recorded == null) return List.of();
        // Every node asks this of thousands of partitions in a failover, and nearly all have one pair.
        if (recorded.size() == 1) return absentees.test(recorded.getFirst().absentee()) ? recorded : List.of();
        return recorded.stream().filter(pair -> absentees.test(pair.absentee())).toList();
    }

    /** Pairs each in-sync member that is fenced, restarting or awaited with a newcomer. A pair ends when its temporary replica leaves or its absentee returns. */
    void assign(int partition, Placement old, List<Peer> replicaSet, Nodes nodes) {
        if (byPartition.isEmpty()
                && nodes.fencedWithHistory.isEmpty()
                && nodes.awaited.isEmpty()
                && nodes.restarting.isEmpty()) return;
        List<TemporaryReplica> before = claims(partition, nodes);
        List<TemporaryReplica> after = new ArrayList<>(before);
        after.removeIf(pair -> !replicaSet.contains(pair.temporaryReplica()));
        List<Peer> newcomers = new ArrayList<>(replicaSet);
        newcomers.removeAll(old.assigned().peers());
        before.forEach(pair -> newcomers.removeIf(pair::standsInFor));
        Iterator<Peer> newcomer = newcomers.iterator();
        for (int place = 0; place < old.assigned().peers().size(); place++) {
            Peer peer = old.assigned().peers().get(place);
            boolean expectedBack = nodes.awaited.contains(peer)
                    || ((nodes.fencedWithHistory.contains(peer.name()) || nodes.restarts(peer))
                            && nodes.keepsHistory(peer));
            if (expectedBack && !replicaSet.contains(peer) && old.inSync().contains(peer.name()) && newcomer.hasNext())
                after.add(new TemporaryReplica(partition, peer, newcomer.next(), placeAmong(before, place)));
        }
        after.removeIf(pair -> replicaSet.stream().anyMatch(pair::standsInFor));
        // An owner cannot give its place back, so its replica set is repaired.
        after.removeIf(pair -> pair.temporaryReplica().equals(replicaSet.getFirst()));
        put(partition, after);
    }

    /** The place that a member will have once those absentees are back. */
    private static int placeAmong(List<TemporaryReplica> claims, int present) {
        return Math.min(
                ReplicaSet.SIZE - 1,
                present
                        + (int) claims.stream()
                                .filter(claim -> claim.place() <= present)
                                .count());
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

    /** A node that is being replaced may delete its history, so it does not count as a copy again if it returns before the repair. */
    void giveUp(Peer absentee) {
        Map.copyOf(byPartition)
                .forEach((partition, pairs) -> put(
                        partition,
                        pairs.stream()
                                .filter(pair -> !pair.absentee().equals(absentee))
                                .toList()));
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
