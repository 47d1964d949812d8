package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The part of {@link ClusterState} that says which nodes have left a partition's replica set since it was last {@link
 * Placement#complete}. R14: they keep their copies until it is complete again, and those may be the only ones that outlive
 * two failures. It follows from the terms, and has no decisions of its own.
 */
final class Moves {
    /**
     * @param formerHolders the nodes that have left the replica set. They go by name, since a disk outlasts a restart.
     * @param holders the replica set that was in sync when a planned move began; empty if a fault caused the move or came during it
     */
    record Move(int partition, List<String> formerHolders, List<Peer> holders) {}

    private final Map<Integer, Move> byPartition = new HashMap<>();

    /** Call as the partition's next term starts, on that replica set. */
    void assign(int partition, Placement old, List<Peer> replicaSet, Nodes nodes) {
        Set<String> former = new TreeSet<>(old.assigned().names());
        Move earlier = byPartition.get(partition);
        if (earlier != null) former.addAll(earlier.formerHolders);
        for (Peer peer : replicaSet) former.remove(peer.name());
        List<Peer> holders = holders(partition, old, replicaSet, nodes);
        if (former.isEmpty() && holders.isEmpty()) byPartition.remove(partition);
        else byPartition.put(partition, new Move(partition, List.copyOf(former), holders));
    }

    private List<Peer> holders(int partition, Placement old, List<Peer> replicaSet, Nodes nodes) {
        List<Peer> before = old.assigned().peers();
        // A new term on the very same replica set is the repair of a damaged copy.
        if (replicaSet.equals(before)) return List.of();
        for (Peer peer : before) if (!nodes.isMember(peer) || nodes.fenced.contains(peer.name())) return List.of();
        if (old.fullyCopied()) return before;
        Move earlier = byPartition.get(partition);
        return earlier != null && replicaSet.containsAll(before) && planned(partition, old, nodes)
                ? earlier.holders
                : List.of();
    }

    /** Call whenever a segment or a base has been recorded. */
    void endIfComplete(int partition, Placement placement) {
        if (placement.complete()) byPartition.remove(partition);
    }

    boolean planned(int partition, Placement placement, Nodes nodes) {
        Move move = byPartition.get(partition);
        List<Peer> replicaSet = placement.assigned().peers();
        return move != null
                && !move.holders.isEmpty()
                && replicaSet.stream().allMatch(nodes::isMember)
                && move.holders.stream()
                        .allMatch(keeper -> replicaSet.contains(keeper)
                                ? placement.inSync().contains(keeper.name())
                                : nodes.isMember(keeper));
    }

    boolean countOn(String node) {
        return byPartition.values().stream().anyMatch(move -> move.formerHolders.contains(node));
    }

    boolean countOn(String node, int partition) {
        Move move = byPartition.get(partition);
        return move != null && move.formerHolders.contains(node);
    }

    List<Move> all() {
        return byPartition.keySet().stream().sorted().map(byPartition::get).toList();
    }

    void restore(StateImage image) {
        image.moves().forEach(move -> byPartition.put(move.partition, move));
        if (image.format() >= StateImage.FORMAT_WITH_MOVES) return;
        // An older image does not say who has left a replica set, so it may have been any node.
        List<String> anyone = Stream.concat(
                        image.members().stream().map(Member::name),
                        image.absent().stream().map(Peer::name))
                .toList();
        for (int partition = 0; partition < image.placements().size(); partition++) {
            Placement placement = image.placements().get(partition);
            if (placement.assigned().term() > 0 && !placement.complete())
                byPartition.put(partition, new Move(partition, anyone, List.of()));
        }
    }
}
