package io.tidetable.core.controller.context;

import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.wire.Limits;
import io.tidetable.wire.catalog.Overtaking;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * R4: puts each of an epoch's ranges behind the predecessors that it names, and otherwise keeps their order.
 *
 * @param order the places of the ranges that can be folded, in the order of folding
 * @param blocked the ranges that must wait for a later epoch, since something before them is neither committed nor in this one,
 *     or could be overtaken in it
 */
record Turns(List<Integer> order, Set<ToController.Range> blocked) {
    /** Each pass places at least one more post of every pipeline. The limit bounds the controller's work. */
    private static final int MAX_PASSES = Limits.PREDECESSORS;

    /** @param ranges each stream's, by offset and without a gap from its committed offset */
    static Turns of(List<ToController.Range> ranges, ClusterState state) {
        List<Integer> waiting = IntStream.range(0, ranges.size()).boxed().toList();
        if (ranges.stream().allMatch(range -> range.after().isEmpty())) return new Turns(waiting, Set.of());
        Map<StreamId, Long> placed = new HashMap<>();
        ToLongFunction<StreamId> reach = stream ->
                placed.computeIfAbsent(stream, _ -> state.stream(stream).next());
        List<Integer> order = new ArrayList<>();
        for (int pass = 0; pass < MAX_PASSES; pass++) {
            List<Integer> left = new ArrayList<>();
            for (int place : waiting) {
                ToController.Range range = ranges.get(place);
                if (hasTurn(range, reach) && !mayOvertake(range, state)) {
                    order.add(place);
                    placed.put(range.stream(), range.span().to());
                } else left.add(place);
            }
            if (left.size() == waiting.size()) break;
            waiting = left;
        }
        return new Turns(order, waiting.stream().map(ranges::get).collect(Collectors.toSet()));
    }

    private static boolean hasTurn(ToController.Range range, ToLongFunction<StreamId> reach) {
        return reach.applyAsLong(range.stream()) == range.span().from()
                && range.after().stream().allMatch(other -> reach.applyAsLong(StreamId.of(other)) >= other.to());
    }

    /** A port holds such a batch back itself, but a deploy may have come since it sent the batch. */
    private static boolean mayOvertake(ToController.Range range, ClusterState state) {
        return range.after().stream()
                .anyMatch(other -> state.stream(StreamId.of(other)).next() < other.to()
                        && Overtaking.isPossible(
                                state.job().catalog(),
                                other.source(),
                                range.stream().source()));
    }
}
