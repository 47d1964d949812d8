package io.tidetable.core.controller;

import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.Trio;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Takes every heir's seat from the sidelined nodes at once, since each holds up its trio's updates and every epoch. */
record Rescue(ClusterState state, int spread) {
    boolean needed() {
        return !state.sidelined().isEmpty()
                && state.fitMembers().size() >= Trio.SIZE
                && IntStream.range(0, state.partitions())
                        .anyMatch(partition -> state.placement(partition).assigned().peers().stream()
                                .anyMatch(peer -> sidelined(peer.name())));
    }

    boolean hasSidelinedOwner(int partition) {
        return sidelined(state.placement(partition).assigned().owner().name());
    }

    /** Adds to the moves, and amends those that would make a sidelined owner an heir. */
    void plan(Map<Integer, Decision> moves) {
        if (!needed()) return;
        Seating seating = new Seating(state, spread);
        for (int partition = 0; partition < state.partitions(); partition++) {
            List<String> assigned = state.placement(partition).assigned().names();
            List<String> before = moves.get(partition) instanceof Decision.Assign assign ? assign.trio() : assigned;
            List<String> trio = new ArrayList<>(before);
            if (!trio.subList(1, Trio.SIZE).removeIf(this::sidelined)) continue;
            while (trio.size() < Trio.SIZE) trio.add(seating.heir(trio));
            seating.count(assigned, -1);
            seating.count(trio, 1);
            moves.put(partition, new Decision.Assign(partition, trio));
        }
    }

    private boolean sidelined(String node) {
        return state.sidelined().contains(node);
    }
}
