package io.tidetable.core.metadata.decision;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;

/**
 * Merges the decisions that name the same nodes. A failover has thousands, and every voter and member decodes each of them
 * in cold code, though there are only so many replica sets. A partition takes four bytes of a group, and its term eight.
 */
public final class Grouping {
    public interface Segments {
        void take(int partition, long term);
    }

    private Grouping() {}

    /** A record has one new term for a partition at most, so the order within a run of them, or of segments, does not matter. */
    public static List<Decision> of(List<Decision> decisions) {
        List<Decision> grouped = new ArrayList<>();
        for (int from = 0, to = 1; to <= decisions.size(); to++) {
            Decision first = decisions.get(from);
            if (to < decisions.size() && first.getClass().isInstance(decisions.get(to))) continue;
            List<Decision> run = decisions.subList(from, to);
            switch (first) {
                case Decision.Assign _ ->
                    by(run, Decision.Assign.class, Decision.Assign::replicaSet)
                            .forEach((replicaSet, same) -> grouped.add(terms(replicaSet, same)));
                case Decision.Activate _ ->
                    by(run, Decision.Activate.class, Decision.Activate::inSync)
                            .forEach((inSync, same) -> grouped.add(segments(inSync, same)));
                default -> grouped.addAll(run);
            }
            from = to;
        }
        return grouped;
    }

    private static <D> Map<List<String>, List<D>> by(
            List<Decision> run, Class<D> kind, Function<D, List<String>> nodes) {
        Map<List<String>, List<D>> groups = new LinkedHashMap<>();
        for (Decision decision : run) {
            D one = kind.cast(decision);
            groups.computeIfAbsent(nodes.apply(one), _ -> new ArrayList<>()).add(one);
        }
        return groups;
    }

    private static Decision terms(List<String> replicaSet, List<Decision.Assign> same) {
        if (same.size() == 1) return same.getFirst();
        ByteBuffer partitions = ByteBuffer.allocate(same.size() * Integer.BYTES);
        for (Decision.Assign assign : same) partitions.putInt(assign.partition());
        return new Decision.AssignAll(replicaSet, partitions.array());
    }

    private static Decision segments(List<String> inSync, List<Decision.Activate> same) {
        if (same.size() == 1) return same.getFirst();
        ByteBuffer segments = ByteBuffer.allocate(same.size() * (Integer.BYTES + Long.BYTES));
        for (Decision.Activate activate : same)
            segments.putInt(activate.partition()).putLong(activate.term());
        return new Decision.ActivateAll(inSync, segments.array());
    }

    public static void forEach(Decision.AssignAll group, IntConsumer partition) {
        for (ByteBuffer in = ByteBuffer.wrap(group.partitions()); in.hasRemaining(); ) partition.accept(in.getInt());
    }

    public static void forEach(Decision.ActivateAll group, Segments segment) {
        for (ByteBuffer in = ByteBuffer.wrap(group.partitionsAndTerms()); in.hasRemaining(); )
            segment.take(in.getInt(), in.getLong());
    }
}
