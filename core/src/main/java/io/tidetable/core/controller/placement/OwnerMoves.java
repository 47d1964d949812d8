package io.tidetable.core.controller.placement;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.metadata.TemporaryReplica;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Chooses transfer targets: a few at a time, to drain a node, to relieve one whose memory is full, or to level the rest. */
final class OwnerMoves {
    /** Loads that are no further apart than this are level. */
    static final double LEVEL = 1.05;

    /** A node with so many times the mean load is levelled at once. Else one that outlives a run of failures would inherit most partitions. */
    private static final double SWAMPED = 1.75;

    private final ClusterState state;
    private final Set<String> full;
    private final RowBudgets rowBudgets;
    private final double[] costs;
    private final boolean standbys;
    private final Map<String, Double> weights = new HashMap<>();
    private final Map<String, Double> loads = new HashMap<>();

    /**
     * @param full the nodes at their memory limit. All input waits for them, so they hand partitions to followers that have room, and are levelled with the others whatever the tolerance.
     */
    OwnerMoves(
            ClusterState state,
            List<Member> fit,
            Set<String> full,
            RowBudgets rowBudgets,
            double[] costs,
            boolean standbys) {
        this.rowBudgets = rowBudgets;
        this.full = full;
        this.standbys = standbys;
        this.state = state;
        this.costs = costs;
        fit.forEach(member -> weights.put(member.name(), member.weight()));
        for (int partition = 0; partition < costs.length; partition++) {
            Placement placement = state.placement(partition);
            Optional<String> claimant = absentOwner(partition);
            // A node that is expected back would undo whatever was levelled without it.
            if (claimant.isPresent()) {
                if (weights.containsKey(claimant.get())) loads.merge(claimant.get(), costs[partition], Double::sum);
                continue;
            }
            loads.merge(
                    placement.hasTransferTarget()
                            ? placement.transferTarget()
                            : placement.assigned().owner().name(),
                    costs[partition],
                    Double::sum);
            if (placement.hasTransferTarget())
                rowBudgets.move(placement.assigned().owner().name(), placement.transferTarget());
        }
    }

    /** This runs for every partition just after a commit, while updates wait, so it makes no stream. */
    private Optional<String> absentOwner(int partition) {
        List<TemporaryReplica> claims = state.claims(partition);
        for (int i = 0; i < claims.size(); i++)
            if (claims.get(i).place() == 0)
                return Optional.of(claims.get(i).absentee().name());
        return Optional.empty();
    }

    /**
     * @param tolerance how many times the follower's load after the move the owner's must be before it
     * @param late whether epochs are late, so that rounds are rare and each must do more
     */
    List<Decision.PrepareTransfer> plan(Set<Integer> busy, double tolerance, boolean late) {
        List<Decision.PrepareTransfer> transferTargets = new ArrayList<>();
        var spread =
                weights.keySet().stream().mapToDouble(node -> load(node, 0)).summaryStatistics();
        if (full.isEmpty()
                && weights.keySet().containsAll(loads.keySet())
                && spread.getMax() <= tolerance * spread.getMin()) return transferTargets;
        int underWay = (int) IntStream.range(0, costs.length)
                .filter(p -> state.placement(p).hasTransferTarget() && !busy.contains(p))
                .count();
        // A node that has just come back lacks its whole share, and gets a third of what it lacks in each round, or
        // all.
        int lacking = (int) ((1 - spread.getMin() / spread.getAverage()) * costs.length / weights.size());
        int budget = Math.max(Math.max(2, costs.length / 64), late ? lacking : lacking / 3) - underWay;
        // A node that is being stopped does not wait long, and nor should the input for one that is full.
        boolean swaps = standbys && loads.keySet().stream().anyMatch(state.nodes()::stopping);
        int drainBudget =
                (swaps ? FollowerMoves.mostFromStopping(state, 2) : Math.max(16, costs.length / 32)) - underWay;
        for (int partition = 0; partition < costs.length; partition++) {
            Placement placement = state.placement(partition);
            if (busy.contains(partition) || placement.hasTransferTarget()) continue;
            String owner = placement.assigned().owner().name();
            boolean swamped = weights.containsKey(owner) && load(owner, 0) > SWAMPED * spread.getAverage();
            if (weights.containsKey(owner)
                    && !full.contains(owner)
                    && !state.claims(partition).isEmpty()) continue;
            double cost = costs[partition];
            // A node that is leaving swaps with its standbys, which have nothing to load.
            boolean hurried = standbys && !weights.containsKey(owner);
            Optional<String> follower = placement.inSync().stream()
                    .filter(node -> !node.equals(owner) && weights.containsKey(node))
                    .filter(node -> !full.contains(node) || !weights.containsKey(owner))
                    .min(Comparator.comparing((String node) ->
                                    hurried && !node.equals(placement.standby().name()))
                            .thenComparing(node -> !rowBudgets.fits(owner, node))
                            .thenComparingDouble(node -> load(node, cost)));
            if (follower.isEmpty()) continue;
            boolean fits = rowBudgets.fits(owner, follower.get());
            if (weights.containsKey(owner) && full.contains(owner)) {
                boolean helps =
                        (fits && rowBudgets.isOver(owner)) || load(owner, 0) > LEVEL * load(follower.get(), cost);
                if (!helps || drainBudget-- <= 0) continue;
            } else if (weights.containsKey(owner) && swamped && standbys) {
                if (!fits || load(owner, 0) <= LEVEL * load(follower.get(), cost) || drainBudget-- <= 0) continue;
            } else if (weights.containsKey(owner)) {
                if (budget <= 0 || !fits || load(owner, 0) <= tolerance * load(follower.get(), cost)) continue;
                budget--;
            } else if (drainBudget-- <= 0) continue;
            transferTargets.add(move(partition, owner, follower.get()));
        }
        return transferTargets;
    }

    private Decision.PrepareTransfer move(int partition, String owner, String follower) {
        rowBudgets.move(owner, follower);
        loads.merge(owner, -costs[partition], Double::sum);
        loads.merge(follower, costs[partition], Double::sum);
        return new Decision.PrepareTransfer(partition, follower);
    }

    private double load(String node, double more) {
        return (loads.getOrDefault(node, 0.0) + more) / weights.getOrDefault(node, 1.0);
    }
}
