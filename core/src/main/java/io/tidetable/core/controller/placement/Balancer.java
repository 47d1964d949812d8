package io.tidetable.core.controller.placement;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.health.HeartbeatTracker;
import io.tidetable.core.controller.health.TaskTimes;
import io.tidetable.core.message.RowBudget;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.view.Problem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves partitions while they serve, between epochs. A place in a replica set moves by replacing a follower, which a base checkpoint then
 * fills. Ownership moves only to an in-sync follower that is named as the transfer target: it becomes a standby, if it is not one,
 * and once it is level the two swap.
 */
public final class Balancer {
    /** Ownership starts to move when two nodes' loads are this far apart, and goes on until they are level. */
    private static final double TOLERANCE = 1.25;

    /** Moves cost epochs time, so they wait while those are short of it, but for no more than this many intervals. A node that is stopping or full cannot wait. */
    private static final int PATIENCE_INTERVALS = 8;

    /** While epochs stay late, a round of a drain starts only so many moves, or one for so many partitions. */
    private static final int FEW_MOVES = 4;

    private static final int PARTITIONS_PER_LATE_MOVE = 256;

    private record PlacesSeen(long routingVersion, List<Member> fit, boolean forLoad) {}

    private final LeaderContext context;
    private final ClusterState state;
    private final HeartbeatTracker tracker;
    private final TaskTimes tasks;
    private final PartitionCosts costs;
    private final Returns returns;
    private final Swaps swaps;
    private @Nullable PlacesSeen level;
    /** The members and terms of the last look, if it found nothing to move. */
    private @Nullable PlacesSeen atRest;

    private boolean levelling;

    private long lookedNanos;
    private long roomNanos;

    public Balancer(LeaderContext context, HeartbeatTracker tracker, TaskTimes tasks, PartitionCosts costs) {
        this.context = context;
        this.state = context.state();
        this.tracker = tracker;
        this.tasks = tasks;
        this.costs = costs;
        returns = new Returns(state);
        swaps = new Swaps(context);
        lookedNanos = context.now();
        roomNanos = lookedNanos;
    }

    /**
     * Call just as an epoch has ended. A new term voids the tick and holds up its partition's log,
     * which costs least when the next tick is furthest away. What it returns must be proposed at once.
     *
     * @param full the nodes at their memory limit
     */
    public List<Decision> moves(List<String> full) {
        long now = context.now();
        if (!state.layout().settled()) return List.of();
        List<Decision> places = tasks.late() ? List.of() : returns.allAtOnce();
        if (!places.isEmpty()) {
            lookedNanos = now;
            places.forEach(this::note);
            return places;
        }
        // After every second epoch, since the nodes must tell of one round's results before the next.
        if (now - lookedNanos < state.intervalNanos() * 3 / 2) return List.of();
        lookedNanos = now;
        Map<Peer, ToController.Heartbeat> heartbeats = tracker.heartbeats();
        List<Member> fit = state.nodes().fitMembers();
        if (!fit.stream().map(Member::peer).allMatch(heartbeats::containsKey)) return List.of();
        boolean room = !tasks.late() || now - roomNanos > PATIENCE_INTERVALS * state.intervalNanos();
        if (room) roomNanos = now;
        boolean stopping = state.members().stream().map(Member::name).anyMatch(state.nodes()::stopping);
        boolean pressing = stopping || !full.isEmpty();
        // What was levelled without a node that is restarting would be moved again at its return.
        boolean forLoad = context.tuning().balance() && !state.nodes().awaitsRestart();
        if (!room && !pressing) return List.of();
        // The tolerance would leave an owner that has recovered short of its share for good.
        levelling |= tasks.speeds().takeChange();
        Map<Integer, Decision> moves = new TreeMap<>();
        // A transfer target holds back checkpoints, so its move is ended even where no new move is possible.
        swaps.plan(warm(heartbeats, fit), tasks.busy() && !pressing, moves);
        if (fit.size() >= ReplicaSet.SIZE) {
            if (room) returns.plan(moves);
            Set<Integer> underWay = Set.copyOf(moves.keySet());
            boolean late = tasks.late() && !pressing;
            if (late && forLoad) followerMoves(fit, true).seatNewcomers(moves);
            // Epochs get shorter by moves of ownership, so those have the disks and the cores first.
            boolean ownersFirst = late && forLoad && (!moves.isEmpty() || swaps.underWay() > 0);
            // All input waits for a full node. It can hand on only to followers, so nodes with room need places first.
            Set<String> relieved = context.tuning().balance() ? Set.copyOf(full) : Set.of();
            if ((room || stopping) && !ownersFirst) moveFollowers(fit, forLoad || !relieved.isEmpty(), moves);
            nameTransferTargets(fit, relieved, room && forLoad, moves);
            if (late) slowDrains(fit, moves, underWay);
        }
        if (room)
            atRest = moves.isEmpty() && swaps.underWay() == 0 && level != null && !returns.anyOwed() ? level : null;
        moves.values().forEach(this::note);
        return List.copyOf(moves.values());
    }

    /** A drain adds to the work of the nodes that stay. Other moves take work to nodes that have time, and only they can end the lateness. */
    private void slowDrains(List<Member> fit, Map<Integer, Decision> moves, Set<Integer> underWay) {
        Set<Peer> staying = fit.stream().map(Member::peer).collect(Collectors.toSet());
        moves.keySet().stream()
                .filter(partition -> !underWay.contains(partition))
                .filter(partition -> !staying.containsAll(
                        state.placement(partition).assigned().peers()))
                .skip(Math.max(FEW_MOVES, state.partitions() / PARTITIONS_PER_LATE_MOVE))
                .toList()
                .forEach(moves::remove);
    }

    /** Whether every member has its share or is drained, so that no partition is to move. */
    public boolean isLevel() {
        return atRest != null
                && atRest.routingVersion == state.routingVersion()
                && state.members().stream()
                        .allMatch(member ->
                                state.nodes().fit(member) || state.nodes().decommissioned(member))
                && atRest.fit.equals(state.nodes().fitMembers());
    }

    public void caughtUp(Peer node, ToController.CaughtUp report) {
        returns.reported(node, report);
    }

    private void moveFollowers(List<Member> fit, boolean forLoad, Map<Integer, Decision> moves) {
        // Looking at every replica set holds up this node's updates, so it is not done again while the answer stands.
        var places = new PlacesSeen(state.routingVersion(), fit, forLoad);
        if (places.equals(level)) return;
        followerMoves(fit, forLoad).plan(moves);
        boolean still = IntStream.range(0, state.partitions())
                .mapToObj(state::placement)
                .allMatch(p -> p.fullyCopied() && !p.hasTransferTarget());
        level = still && moves.isEmpty() ? places : null;
    }

    private FollowerMoves followerMoves(List<Member> fit, boolean forLoad) {
        var placer = new Placer(state, context.tuning().followerSpread());
        return new FollowerMoves(state, placer, fit, forLoad, context.tuning().standbys());
    }

    private OwnerMoves ownerMoves(List<Member> fit, Set<String> full) {
        Map<String, RowBudget> rowBudgets = new HashMap<>();
        tracker.heartbeats()
                .forEach((peer, heartbeat) ->
                        rowBudgets.put(peer.name(), heartbeat.vitals().room()));
        return new OwnerMoves(
                state,
                fit.stream().map(this::atItsSpeed).toList(),
                full,
                new RowBudgets(rowBudgets),
                costs.costs(),
                context.tuning().standbys());
    }

    private void nameTransferTargets(
            List<Member> fit, Set<String> full, boolean forLoad, Map<Integer, Decision> moves) {
        List<Decision.PrepareTransfer> transferTargets = ownerMoves(fit, full)
                .plan(
                        moves.keySet(),
                        !forLoad ? Double.POSITIVE_INFINITY : levelling ? OwnerMoves.LEVEL : TOLERANCE,
                        tasks.late());
        // Each round of moves holds up updates, however few it has, so the last thousandth is not worth chasing.
        int few = state.partitions() / 1024;
        if (forLoad) levelling = transferTargets.size() > few || (levelling && swaps.underWay() > few);
        transferTargets.forEach(transferTarget -> moves.put(transferTarget.partition(), transferTarget));
    }

    private Member atItsSpeed(Member member) {
        double weight = member.weight() * tasks.speeds().of(member.peer());
        return new Member(member.peer(), weight, member.domain(), member.draining());
    }

    /** For the cluster's status. */
    public List<Problem> notes() {
        if (!context.tuning().balance()) return List.of();
        return tasks.speeds().notes(state.layout().owners()).stream()
                .map(Problem.Code.UNFIT_NODE::note)
                .toList();
    }

    private void note(Decision move) {
        if (!(move instanceof Decision.Assign assign)) return;
        if (assign.replicaSet()
                .getFirst()
                .equals(state.placement(assign.partition()).assigned().owner().name())) return;
        context.tally().partitionsMoved++;
    }

    private static Map<String, Set<Integer>> warm(Map<Peer, ToController.Heartbeat> heartbeats, List<Member> fit) {
        Map<String, Set<Integer>> warm = new HashMap<>();
        for (Member member : fit)
            warm.put(
                    member.name(),
                    Set.copyOf(Objects.requireNonNull(heartbeats.get(member.peer()))
                            .warm()));
        return warm;
    }
}
