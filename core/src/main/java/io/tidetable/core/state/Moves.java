package io.tidetable.core.state;

import io.tidetable.core.port.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The part of {@link ClusterState} that says which nodes have left a partition's trio since it was last {@link
 * Placement#complete}. R14: they keep their copies until it is complete again, and those may be the only ones that outlive
 * two failures. It follows from the terms, and has no decisions of its own.
 */
final class Moves {
    /**
     * @param formerHolders the nodes that have left the trio. They go by name, since a disk outlasts a restart.
     * @param keepers the trio that was whole when a planned move began; empty if a fault caused the move or came during it
     */
    record Move(int partition, List<String> formerHolders, List<Peer> keepers) {}

    private final Map<Integer, Move> byPartition = new HashMap<>();

    /** Call as the partition's next term starts, on that trio. */
    void assign(int partition, Placement old, List<Peer> trio, Nodes nodes) {
        Set<String> former = new TreeSet<>(old.assigned().names());
        Move earlier = byPartition.get(partition);
        if (earlier != null) former.addAll(earlier.formerHolders);
        for (Peer peer : trio) former.remove(peer.name());
        List<Peer> keepers = keepers(partition, old, trio, nodes);
        if (former.isEmpty() && keepers.isEmpty()) byPartition.remove(partition);
        else byPartition.put(partition, new Move(partition, List.copyOf(former), keepers));
    }

    private List<Peer> keepers(int partition, Placement old, List<Peer> trio, Nodes nodes) {
        List<Peer> before = old.assigned().peers();
        // A new term on the very same trio is the repair of a damaged copy.
        if (trio.equals(before)) return List.of();
        for (Peer peer : before) if (!nodes.isMember(peer) || nodes.sidelined.contains(peer.name())) return List.of();
        if (old.fullyCopied()) return before;
        Move earlier = byPartition.get(partition);
        return earlier != null && trio.containsAll(before) && planned(partition, old, nodes)
                ? earlier.keepers
                : List.of();
    }

    /** Call whenever a segment or a base has been recorded. */
    void endIfComplete(int partition, Placement placement) {
        if (placement.complete()) byPartition.remove(partition);
    }

    boolean planned(int partition, Placement placement, Nodes nodes) {
        Move move = byPartition.get(partition);
        List<Peer> trio = placement.assigned().peers();
        return move != null
                && !move.keepers.isEmpty()
                && trio.stream().allMatch(nodes::isMember)
                && move.keepers.stream()
                        .allMatch(keeper -> trio.contains(keeper)
                                ? placement.whole().contains(keeper.name())
                                : nodes.isMember(keeper));
    }

    boolean countOn(String node) {
        return byPartition.values().stream().anyMatch(move -> move.formerHolders.contains(node));
    }

    List<Move> all() {
        return byPartition.keySet().stream().sorted().map(byPartition::get).toList();
    }

    void restore(StateImage image) {
        image.moves().forEach(move -> byPartition.put(move.partition, move));
        if (image.format() >= StateImage.FORMAT_WITH_MOVES) return;
        // An older image does not say who has left a trio, so it may have been any node.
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
