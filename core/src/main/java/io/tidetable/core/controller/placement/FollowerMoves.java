package io.tidetable.core.controller.placement;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.metadata.TemporaryReplica;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Chooses followers to move: off nodes that are unfit, into failure domains that their replica set lacks, and from nodes with more than their quota to those with less. */
record FollowerMoves(ClusterState state, Placer placer, List<Member> fit, boolean forLoad, boolean standbys) {
    private static final int MIN_FROM_STOPPING = 64;

    /** A node owns a third of its quota of places. With a few more, there is a choice of which partitions it takes. */
    private static final double PLACES_TO_OWN = 0.4;

    static int mostAtOnce(ClusterState state) {
        return Math.max(4, state.partitions() / 16);
    }

    /** A third of a node's share of the partitions, times the places that move for each. All at once would hold up an epoch. */
    static int mostFromStopping(ClusterState state, int places) {
        return Math.max(
                MIN_FROM_STOPPING, places * state.partitions() / state.members().size() / 3);
    }

    /** A node that is stopping cannot wait for repairs. If it is to return, temporary replicas take its places, and nothing is copied. */
    private void leaveStoppingNodes(Map<Integer, Decision> moves) {
        List<String> stopping = state.members().stream()
                .map(Member::name)
                .filter(state.nodes()::stopping)
                .toList();
        int budget = stopping.isEmpty() ? 0 : mostFromStopping(state, ReplicaSet.SIZE);
        for (int partition = 0; partition < state.partitions() && budget > 0; partition++) {
            Placement placement = state.placement(partition);
            List<String> replicaSet = new ArrayList<>(placement.assigned().names());
            if (moves.containsKey(partition)
                    || placement.hasTransferTarget()
                    || !replicaSet.subList(1, ReplicaSet.SIZE).removeIf(stopping::contains)) continue;
            placer.count(placement.assigned().names(), -1);
            while (replicaSet.size() < ReplicaSet.SIZE) replicaSet.add(placer.follower(replicaSet));
            placer.count(replicaSet, 1);
            moves.put(partition, new Decision.Assign(partition, replicaSet));
            budget--;
        }
    }

    /** Adds to the moves, leaving alone the partitions that have one. */
    void plan(Map<Integer, Decision> moves) {
        Map<String, Double> quota = quotas();
        countClaims();
        leaveStoppingNodes(moves);
        int repairing = (int) IntStream.range(0, state.partitions())
                .filter(p -> !state.placement(p).fullyCopied())
                .filter(p -> state.claims(p).isEmpty() || state.needsRepair(p))
                .count();
        int budget = mostAtOnce(state) - repairing - moves.size();
        Comparator<Member> neediest = Comparator.comparingDouble(member -> surplus(member.name(), quota));
        boolean severalDomains = fit.stream().map(Member::domain).distinct().count() > 1;
        // The first pass keeps each owner's followers among its neighbours.
        for (boolean nearOnly : new boolean[] {true, false}) {
            List<Member> takers = fit.stream().sorted(neediest).toList();
            for (int partition = 0; partition < state.partitions() && budget > 0; partition++) {
                Placement placement = state.placement(partition);
                if (moves.containsKey(partition) || placement.hasTransferTarget() || !placement.fullyCopied()) continue;
                Optional<List<String>> better =
                        improve(placement.assigned().names(), takers, quota, nearOnly, severalDomains);
                if (better.isEmpty()) continue;
                placer.count(placement.assigned().names(), -1);
                // If the standby leaves, either follower has to load the rows.
                boolean keepsStandby =
                        better.get().get(1).equals(placement.standby().name());
                List<String> replicaSet =
                        keepsStandby || !standbys ? better.get() : placer.withBetterStandby(better.get());
                placer.count(replicaSet, 1);
                moves.put(partition, new Decision.Assign(partition, replicaSet));
                takers = fit.stream().sorted(neediest).toList();
                budget--;
            }
        }
        if (standbys && forLoad && moves.isEmpty()) spreadStandbys(moves, budget);
    }

    /**
     * Gives each node that has too few places to own its share of the partitions those places, all in one round. It replaces second
     * followers that have over their quota, so that no other node has rows to load.
     */
    void seatNewcomers(Map<Integer, Decision> moves) {
        Map<String, Double> quota = quotas();
        countClaims();
        for (Member newcomer : fit) {
            double lacking = quota.getOrDefault(newcomer.name(), 0.0) * PLACES_TO_OWN - placer.places(newcomer.name());
            for (boolean nearOnly : new boolean[] {true, false})
                for (int partition = 0; partition < state.partitions() && lacking >= 1; partition++) {
                    if (moves.containsKey(partition) || !maySeat(newcomer, partition, nearOnly)) continue;
                    List<String> before = state.placement(partition).assigned().names();
                    if (quota.containsKey(before.getLast()) && surplus(before.getLast(), quota) < 1) continue;
                    List<String> after = List.of(before.get(0), before.get(1), newcomer.name());
                    placer.count(before, -1);
                    placer.count(after, 1);
                    moves.put(partition, new Decision.Assign(partition, after));
                    lacking--;
                }
        }
    }

    private boolean maySeat(Member newcomer, int partition, boolean nearOnly) {
        Placement placement = state.placement(partition);
        List<String> names = placement.assigned().names();
        if (!placement.fullyCopied() || placement.hasTransferTarget() || names.contains(newcomer.name())) return false;
        List<String> staying = names.subList(0, 2);
        return state.claims(partition).isEmpty()
                && (!nearOnly || placer.near(names.getFirst(), newcomer.name()))
                && (!placer.sharesDomain(newcomer, staying)
                        || placer.sharesDomain(placer.member(names.getLast()), staying));
    }

    /** Counts each place that is owed as its absentee's, which would undo whatever was levelled without it. */
    private void countClaims() {
        for (int partition : state.withTemporaryReplicas()) {
            List<String> replicaSet =
                    new ArrayList<>(state.placement(partition).assigned().names());
            placer.count(replicaSet, -1);
            for (TemporaryReplica claim : state.claims(partition))
                Collections.replaceAll(
                        replicaSet,
                        claim.temporaryReplica().name(),
                        claim.absentee().name());
            placer.count(replicaSet, 1);
        }
    }

    /** Followers that only change places copy nothing. It comes last, since every other move changes the counts. */
    private void spreadStandbys(Map<Integer, Decision> moves, int budget) {
        if (IntStream.range(0, state.partitions())
                .mapToObj(state::placement)
                .anyMatch(p -> p.hasTransferTarget() || !p.fullyCopied())) return;
        for (int partition = 0; partition < state.partitions() && moves.size() < budget; partition++) {
            List<String> before = state.placement(partition).assigned().names();
            placer.count(before, -1);
            List<String> after = placer.withBetterStandby(before);
            placer.count(after, 1);
            if (!after.equals(before)) moves.put(partition, new Decision.Assign(partition, after));
        }
    }

    private Optional<List<String>> improve(
            List<String> replicaSet,
            List<Member> takers,
            Map<String, Double> quota,
            boolean nearOnly,
            boolean severalDomains) {
        String giver = Collections.max(
                replicaSet.subList(1, ReplicaSet.SIZE),
                Comparator.comparingDouble(node -> quota.containsKey(node) ? surplus(node, quota) : Double.MAX_VALUE));
        boolean unfit = !quota.containsKey(giver);
        Optional<List<String>> wider = unfit || !severalDomains ? Optional.empty() : widen(replicaSet, takers, quota);
        if (wider.isPresent() || (!unfit && !forLoad)) return wider;
        List<String> staying = without(replicaSet, giver);
        for (Member taker : takers) {
            double margin = Math.max(2, quota.getOrDefault(taker.name(), 0.0) / 10);
            if (!unfit && surplus(giver, quota) - surplus(taker.name(), quota) < margin) break;
            if (replicaSet.contains(taker.name()) || (nearOnly && !placer.near(replicaSet.getFirst(), taker.name())))
                continue;
            boolean narrows =
                    placer.sharesDomain(taker, staying) && !placer.sharesDomain(placer.member(giver), staying);
            if (narrows && (nearOnly || !unfit)) continue;
            return Optional.of(List.of(staying.get(0), staying.get(1), taker.name()));
        }
        return Optional.empty();
    }

    /** The replica set with a follower in a domain that it lacks, in place of one that shares its domain. This comes before load. */
    private Optional<List<String>> widen(List<String> replicaSet, List<Member> takers, Map<String, Double> quota) {
        return replicaSet.subList(1, ReplicaSet.SIZE).stream()
                .filter(follower -> placer.sharesDomain(placer.member(follower), without(replicaSet, follower)))
                .max(Comparator.comparingDouble(follower -> surplus(follower, quota)))
                .map(giver -> without(replicaSet, giver))
                .flatMap(staying -> takers.stream()
                        .filter(taker -> !replicaSet.contains(taker.name()) && !placer.sharesDomain(taker, staying))
                        .min(Comparator.comparing(taker -> !placer.near(replicaSet.getFirst(), taker.name())))
                        .map(taker -> List.of(staying.get(0), staying.get(1), taker.name())));
    }

    private static List<String> without(List<String> replicaSet, String follower) {
        return replicaSet.stream().filter(node -> !node.equals(follower)).toList();
    }

    private double surplus(String node, Map<String, Double> quota) {
        return placer.places(node) - quota.getOrDefault(node, 0.0);
    }

    private Map<String, Double> quotas() {
        double weight = fit.stream().mapToDouble(Member::weight).sum();
        return fit.stream()
                .collect(Collectors.toMap(
                        Member::name,
                        member -> Math.min(1, ReplicaSet.SIZE * member.weight() / weight) * state.partitions()));
    }
}
