package io.tidetable.core.controller;

import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The balancer's moves that are under way. They leave no partition short of copies while nobody is lost: a replaced heir
 * keeps the old history (R14), and its successor gets all that is new. A new controller knows of none.
 */
final class PlannedMoves {
    /** @param keepers the trio that was whole when the move began */
    private record Move(long term, List<Peer> keepers) {}

    private final ClusterState state;
    private final Map<Integer, Move> moves = new HashMap<>();

    PlannedMoves(ClusterState state) {
        this.state = state;
    }

    /** Call before it is proposed. */
    void begin(Decision.Assign assign) {
        Placement placement = state.placement(assign.partition());
        long term = placement.assigned().term() + 1;
        Move earlier = moves.get(assign.partition());
        if (placement.fullyCopied())
            moves.put(assign.partition(), new Move(term, placement.assigned().peers()));
        else if (earlier != null
                && underWay(assign.partition())
                && assign.trio().containsAll(placement.assigned().names()))
            moves.put(assign.partition(), new Move(term, earlier.keepers));
    }

    boolean underWay(int partition) {
        Move move = moves.get(partition);
        Placement placement = state.placement(partition);
        List<Peer> trio = placement.assigned().peers();
        return move != null
                && move.term == placement.assigned().term()
                && !(placement.activated() && placement.fullyCopied())
                && trio.stream().allMatch(state::isMember)
                && move.keepers.stream()
                        .allMatch(keeper -> trio.contains(keeper)
                                ? placement.whole().contains(keeper.name())
                                : state.isMember(keeper));
    }

    /** Whether some move still counts on that node's copy. */
    boolean needs(Peer node) {
        return moves.entrySet().stream()
                .anyMatch(move -> move.getValue().keepers.contains(node) && underWay(move.getKey()));
    }
}
