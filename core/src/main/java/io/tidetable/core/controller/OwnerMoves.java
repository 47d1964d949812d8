package io.tidetable.core.controller;

import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.Member;
import io.tidetable.core.state.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Chooses successors: a few at a time, to drain a node, to relieve one whose memory is full, or to level the rest. */
final class OwnerMoves {
    /** Loads that are no further apart than this are level. */
    static final double LEVEL = 1.05;

    private final ClusterState state;
    private final Set<String> full;
    private final Rooms rooms;
    private final double[] costs;
    private final boolean standbys;
    private final Map<String, Double> weights = new HashMap<>();
    private final Map<String, Double> loads = new HashMap<>();

    /** @param full the nodes at their memory limit. All input waits for them, so they hand partitions to heirs that have room, and are levelled with the others whatever the tolerance. */
    OwnerMoves(ClusterState state, List<Member> fit, Set<String> full, Rooms rooms, double[] costs, boolean standbys) {
        this.rooms = rooms;
        this.full = full;
        this.standbys = standbys;
        this.state = state;
        this.costs = costs;
        fit.forEach(member -> weights.put(member.name(), member.weight()));
        for (int partition = 0; partition < costs.length; partition++) {
            Placement placement = state.placement(partition);
            loads.merge(
                    placement.hasSuccessor()
                            ? placement.successor()
                            : placement.assigned().owner().name(),
                    costs[partition],
                    Double::sum);
            if (placement.hasSuccessor())
                rooms.move(placement.assigned().owner().name(), placement.successor());
        }
    }

    /** @param tolerance how many times the heir's load after the move the owner's must be before it */
    List<Decision.Groom> plan(Set<Integer> busy, double tolerance) {
        List<Decision.Groom> successors = new ArrayList<>();
        var spread =
                weights.keySet().stream().mapToDouble(node -> load(node, 0)).summaryStatistics();
        if (full.isEmpty()
                && weights.keySet().containsAll(loads.keySet())
                && spread.getMax() <= tolerance * spread.getMin()) return successors;
        int underWay = (int) IntStream.range(0, costs.length)
                .filter(p -> state.placement(p).hasSuccessor() && !busy.contains(p))
                .count();
        int budget = Math.max(2, costs.length / 64) - underWay;
        // A node that is being stopped does not wait long, and nor should the input for one that is full.
        int drainBudget = Math.max(16, costs.length / 32) - underWay;
        for (int partition = 0; partition < costs.length; partition++) {
            Placement placement = state.placement(partition);
            if (busy.contains(partition) || placement.hasSuccessor()) continue;
            String owner = placement.assigned().owner().name();
            double cost = costs[partition];
            // A node that is leaving swaps with its standbys, which have nothing to load.
            boolean hurried = standbys && !weights.containsKey(owner);
            Optional<String> heir = placement.whole().stream()
                    .filter(node -> !node.equals(owner) && weights.containsKey(node))
                    .filter(node -> !full.contains(node) || !weights.containsKey(owner))
                    .min(Comparator.comparing((String node) ->
                                    hurried && !node.equals(placement.standby().name()))
                            .thenComparing(node -> !rooms.fits(owner, node))
                            .thenComparingDouble(node -> load(node, cost)));
            if (heir.isEmpty()) continue;
            boolean fits = rooms.fits(owner, heir.get());
            if (weights.containsKey(owner) && full.contains(owner)) {
                boolean helps = (fits && rooms.isOver(owner)) || load(owner, 0) > LEVEL * load(heir.get(), cost);
                if (!helps || drainBudget-- <= 0) continue;
            } else if (weights.containsKey(owner)) {
                if (budget <= 0 || !fits || load(owner, 0) <= tolerance * load(heir.get(), cost)) continue;
                budget--;
            } else if (drainBudget-- <= 0) continue;
            rooms.move(owner, heir.get());
            loads.merge(owner, -cost, Double::sum);
            loads.merge(heir.get(), cost, Double::sum);
            successors.add(new Decision.Groom(partition, heir.get()));
        }
        return successors;
    }

    private double load(String node, double more) {
        return (loads.getOrDefault(node, 0.0) + more) / weights.getOrDefault(node, 1.0);
    }
}
