package io.tidetable.core.controller;

import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.Trio;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Takes everything from the sidelined nodes in one step, since each seat holds up its trio's updates and every epoch.
 * Each step aborts an epoch, and the repairs that it starts would slow the warm-ups that are still under way.
 */
final class Rescue {
    private final Office office;
    private final ClusterState state;
    private long sinceNanos = Long.MAX_VALUE;

    Rescue(Office office) {
        this.office = office;
        state = office.state();
    }

    boolean needed() {
        boolean needed = !state.sidelined().isEmpty()
                && state.fitMembers().size() >= Trio.SIZE
                && IntStream.range(0, state.partitions())
                        .anyMatch(partition -> state.placement(partition).assigned().peers().stream()
                                .anyMatch(peer -> sidelined(peer.name())));
        sinceNanos = needed ? Math.min(sinceNanos, office.now()) : Long.MAX_VALUE;
        return needed;
    }

    boolean hasSidelinedOwner(int partition) {
        return sidelined(state.placement(partition).assigned().owner().name());
    }

    /** Whether the moves leave no partition with a sidelined owner. */
    boolean completedBy(Map<Integer, Decision> moves) {
        return IntStream.range(0, state.partitions()).noneMatch(p -> hasSidelinedOwner(p) && !moves.containsKey(p));
    }

    /** Whether the warm-ups are taking too long to wait for. */
    boolean overdue() {
        return office.now() - sinceNanos > office.tuning().stallAfter().toNanos();
    }

    /** Adds to the moves, and amends those that would make a sidelined owner an heir. */
    void plan(Map<Integer, Decision> moves) {

        Seating seating = new Seating(state, office.tuning().heirSpread());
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
