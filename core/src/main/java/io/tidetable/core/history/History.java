package io.tidetable.core.history;

import io.tidetable.core.metadata.Checkpoints;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.ChunkStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** R13: finds the chunks that lead from one of a partition's epochs to its head, and nothing else. */
public final class History {
    /** A chunk, and who has it. */
    public record Copy(ChunkStore.Held held, Peer holder) {
        public ChunkId id() {
            return held.id();
        }
    }

    private record Step(long term, ChunkId.Kind kind, long from, long to) {}

    private record Way(
            long cost, List<Copy> parts, @Nullable Way before) {}

    /** A byte of lineage takes this much longer to apply than a byte of checkpoint, and a fetched byte than a local one. */
    private static final int PENALTY = 4;

    private History() {}

    /**
     * The cheapest chain, in the order of applying it. Of several copies of a chunk, the first is taken.
     *
     * @param from 0, or the head of a replica, which only lineage can continue
     */
    public static Optional<List<Copy>> chain(List<Copy> copies, Checkpoints recorded, long from, long head, Peer self) {
        Map<Step, TreeMap<Integer, Copy>> steps = new LinkedHashMap<>();
        for (Copy copy : copies) {
            ChunkId id = copy.id();
            if (recorded.cover(id)
                    || id.from() < from
                    || id.to() > head
                    || (from > 0 && id.kind() != ChunkId.Kind.LINEAGE)) continue;
            steps.computeIfAbsent(new Step(id.term(), id.kind(), id.from(), id.to()), _ -> new TreeMap<>())
                    .putIfAbsent(id.part(), copy);
        }
        Map<Long, Way> ways = new HashMap<>(Map.of(from, new Way(0, List.of(), null)));
        steps.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> entry.getKey().to()))
                .forEachOrdered(entry -> {
                    Way before = ways.get(entry.getKey().from());
                    ChunkId last = entry.getValue().lastEntry().getValue().id();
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

    /**
     * Whether {@link #chain} would find a way from nothing to the head among these chunks of one disk. A node that returns asks that of
     * hundreds of partitions with thousands of chunks each, while their updates wait. So this is one pass, and keeps no way.
     */
    public static boolean isWhole(List<ChunkStore.Held> inventory, Checkpoints recorded, long head) {
        ChunkId[] ids = new ChunkId[inventory.size()];
        int count = 0;
        for (ChunkStore.Held held : inventory)
            if (held.id().to() <= head && !recorded.cover(held.id())) ids[count++] = held.id();
        Arrays.sort(ids, 0, count, History::compare);
        long[] reached = new long[count + 1];
        int last = 0;
        for (int first = 0, next; first < count; first = next) {
            ChunkId step = ids[first];
            for (next = first + 1; next < count && compareSteps(step, ids[next]) == 0; ) next++;
            ChunkId end = ids[next - 1];
            if (!end.last() || end.part() != next - 1 - first || step.to() == reached[last]) continue;
            if (step.from() == reached[last] || Arrays.binarySearch(reached, 0, last, step.from()) >= 0)
                reached[++last] = step.to();
        }
        return reached[last] == head;
    }

    /**
     * R14: leaves out the checkpoints beyond the newest recorded one. A load may use those, but a copy must not rest on them: the
     * next delta may start at the recorded one, and the lineage that continues them is then dropped.
     */
    static List<ChunkStore.Held> lasting(List<ChunkStore.Held> inventory, Checkpoints recorded) {
        List<ChunkStore.Held> lasting = new ArrayList<>(inventory);
        lasting.removeIf(
                held -> held.id().kind() == ChunkId.Kind.CHECKPOINT && held.id().to() > recorded.newest());
        return lasting;
    }

    private static int compare(ChunkId one, ChunkId other) {
        int order = compareSteps(one, other);
        return order != 0 ? order : Integer.compare(one.part(), other.part());
    }

    private static int compareSteps(ChunkId one, ChunkId other) {
        if (one.to() != other.to()) return Long.compare(one.to(), other.to());
        if (one.from() != other.from()) return Long.compare(one.from(), other.from());
        return one.term() != other.term()
                ? Long.compare(one.term(), other.term())
                : one.kind().compareTo(other.kind());
    }

    private static long cost(Copy copy, Peer self) {
        return (1L + copy.held.bytes())
                * (copy.id().kind() == ChunkId.Kind.LINEAGE ? PENALTY : 1)
                * (copy.holder.equals(self) ? 1 : PENALTY);
    }

    public static List<Copy> copies(List<ChunkStore.Held> inventory, Peer holder) {
        return inventory.stream().map(held -> new Copy(held, holder)).toList();
    }
}
