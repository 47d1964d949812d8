package io.tidetable.core.history;

import io.tidetable.core.port.Peer;
import io.tidetable.core.port.PieceId;
import io.tidetable.core.port.PieceStore;
import io.tidetable.core.state.Checkpoints;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** R13: finds the pieces that lead from one of a partition's epochs to its head, and nothing else. */
final class History {
    /** A piece, and who has it. */
    record Copy(PieceStore.Held held, Peer holder) {
        PieceId id() {
            return held.id();
        }
    }

    private record Step(long term, PieceId.Kind kind, long from, long to) {}

    private record Way(
            long cost, List<Copy> parts, @Nullable Way before) {}

    /** A byte of lineage takes this much longer to apply than a byte of checkpoint, and a fetched byte than a local one. */
    private static final int PENALTY = 4;

    private History() {}

    /**
     * The cheapest chain, in the order of applying it. Of several copies of a piece, the first is taken.
     *
     * @param from 0, or the head of a replica, which only lineage can continue
     */
    static Optional<List<Copy>> chain(List<Copy> copies, Checkpoints recorded, long from, long head, Peer self) {
        Map<Step, TreeMap<Integer, Copy>> steps = new LinkedHashMap<>();
        for (Copy copy : copies) {
            PieceId id = copy.id();
            if (recorded.cover(id)
                    || id.from() < from
                    || id.to() > head
                    || (from > 0 && id.kind() != PieceId.Kind.LINEAGE)) continue;
            steps.computeIfAbsent(new Step(id.term(), id.kind(), id.from(), id.to()), _ -> new TreeMap<>())
                    .putIfAbsent(id.part(), copy);
        }
        Map<Long, Way> ways = new HashMap<>(Map.of(from, new Way(0, List.of(), null)));
        steps.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> entry.getKey().to()))
                .forEachOrdered(entry -> {
                    Way before = ways.get(entry.getKey().from());
                    PieceId last = entry.getValue().lastEntry().getValue().id();
                    if (before == null
                            || !last.last()
                            || last.part() != entry.getValue().size() - 1) return;
                    List<Copy> parts = List.copyOf(entry.getValue().values());
                    Way way = new Way(
                            before.cost
                                    + parts.stream()
                                            .mapToLong(copy -> cost(copy, self))
                                            .sum(),
                            parts,
                            before);
                    ways.merge(entry.getKey().to(), way, (known, other) -> other.cost < known.cost ? other : known);
                });
        if (!ways.containsKey(head)) return Optional.empty();
        List<Copy> backwards = new ArrayList<>();
        for (Way way = ways.get(head); way != null; way = way.before) backwards.addAll(way.parts.reversed());
        return Optional.of(backwards.reversed());
    }

    private static long cost(Copy copy, Peer self) {
        return (1L + copy.held.bytes())
                * (copy.id().kind() == PieceId.Kind.LINEAGE ? PENALTY : 1)
                * (copy.holder.equals(self) ? 1 : PENALTY);
    }

    static List<Copy> copies(List<PieceStore.Held> inventory, Peer holder) {
        return inventory.stream().map(held -> new Copy(held, holder)).toList();
    }
}
