package io.tidetable.core.state;

import io.tidetable.core.port.Peer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The part of {@link ClusterState} that says who stands in for whom. It follows from the terms, and has no decisions of its own. */
final class StandIns {
    private final Map<Integer, List<StandIn>> byPartition = new TreeMap<>();

    /** An absentee that has since been expelled or replaced is left out. */
    List<StandIn> of(int partition, Nodes nodes) {
        List<StandIn> recorded = byPartition.get(partition);
        if (recorded == null) return List.of();
        return recorded.stream()
                .filter(standIn -> nodes.keepsHistory(standIn.absentee()))
                .toList();
    }

    /** Pairs each whole member that is passed over with a newcomer. A pair ends when its stand-in leaves or its absentee returns. */
    void assign(int partition, Placement old, List<Peer> trio, Nodes nodes) {
        if (byPartition.isEmpty() && nodes.passedOver.isEmpty()) return;
        List<StandIn> before = of(partition, nodes);
        List<StandIn> after = new ArrayList<>(before);
        after.removeIf(pair -> !trio.contains(pair.standIn()) || trio.contains(pair.absentee()));
        List<Peer> newcomers = new ArrayList<>(trio);
        newcomers.removeAll(old.assigned().peers());
        before.forEach(pair -> newcomers.remove(pair.absentee()));
        Iterator<Peer> newcomer = newcomers.iterator();
        for (Peer peer : old.assigned().peers()) {
            boolean passedOver = nodes.passedOver.contains(peer.name()) && nodes.keepsHistory(peer);
            if (passedOver && !trio.contains(peer) && old.whole().contains(peer.name()) && newcomer.hasNext())
                after.add(new StandIn(partition, peer, newcomer.next()));
        }
        // An owner cannot give its place back, so its trio is repaired.
        after.removeIf(pair -> pair.standIn().equals(trio.getFirst()));
        put(partition, after);
    }

    /** A stand-in that holds the whole history is an heir like any other. */
    void nowWhole(int partition, List<String> whole) {
        List<StandIn> recorded = byPartition.get(partition);
        if (recorded == null) return;
        put(
                partition,
                recorded.stream()
                        .filter(pair -> !whole.contains(pair.standIn().name()))
                        .toList());
    }

    Set<Integer> partitions() {
        return byPartition.keySet();
    }

    List<StandIn> all() {
        return byPartition.values().stream().flatMap(List::stream).toList();
    }

    void restore(List<StandIn> all) {
        all.forEach(pair -> byPartition
                .computeIfAbsent(pair.partition(), _ -> new ArrayList<>())
                .add(pair));
    }

    private void put(int partition, List<StandIn> standIns) {
        if (standIns.isEmpty()) byPartition.remove(partition);
        else byPartition.put(partition, standIns);
    }
}
