package io.tidetable.core.controller;

import io.tidetable.core.Tuning;
import io.tidetable.core.message.ToController;
import io.tidetable.core.port.ControlLog;
import io.tidetable.core.port.Peer;
import io.tidetable.core.port.VoterCandidates;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Member;
import io.tidetable.core.state.Trio;
import io.tidetable.wire.Release;
import io.tidetable.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts together the cluster's status. */
public final class StatusBoard {
    private static final Status.NodeLoad NO_LOAD = new Status.NodeLoad(0, 0, 0, 0, 0, 0, 0, 0, 0);
    private static final int MOST_PROBLEMS = 32;

    private final LeaderContext context;
    private final Roster roster;
    private final Freshness freshness;

    /** Kept, since many ask during a recovery, when the controller has no time for passes over the partitions. */
    private @Nullable PartitionCounts counts;

    StatusBoard(LeaderContext context, Roster roster, Freshness freshness) {
        this.context = context;
        this.roster = roster;
        this.freshness = freshness;
    }

    Status status(List<String> barrier, Set<String> awaited, List<String> otherProblems) {
        ClusterState state = context.state();
        Map<Peer, ToController.Heartbeat> heartbeats = roster.heartbeats();
        if (counts == null || counts.version() != state.version()) counts = PartitionCounts.of(state);
        ControlLog controlLog = context.ports().controlLog();
        List<Status.NodeStatus> nodes = nodes(
                state,
                controlLog.voters(),
                counts,
                peer -> Optional.ofNullable(heartbeats.get(peer))
                        .map(ToController.Heartbeat::load)
                        .orElse(NO_LOAD));
        Status.Partitions partitions = partitions(state, counts, nodes, context.tuning());
        long lagNanos = context.now() - freshness.freshNanos();
        boolean fresh = lagNanos <= 2 * state.intervalNanos();
        List<String> problems = new ArrayList<>();
        if (!awaited.isEmpty())
            problems.add("waiting for " + awaited
                    + ", without which some update logs cannot be recovered; retire a machine that is gone for good");
        if (state.members().size() < Planner.LEAST_NODES)
            problems.add("only %d nodes are up, and the promises need %d"
                    .formatted(state.members().size(), Planner.LEAST_NODES));
        Drains.stuck(state, controlLog.voters()).ifPresent(problems::add);
        // The control log looks at its voters only once a second, and a repair of little data can be quicker.
        List<String> lostVoters = controlLog.voters().stream()
                .filter(name -> state.member(name) == null)
                .toList();
        if (!controlLog.problem().isEmpty()) problems.add(controlLog.problem());
        else if (!lostVoters.isEmpty() && state.members().size() >= Planner.LEAST_NODES)
            problems.add("the voters " + lostVoters + " are not up, and have not been replaced yet");
        new VoterCandidates(state.seatCandidates())
                .needlessMajority(controlLog.voters())
                .ifPresent(domain -> problems.add("most voters are in the failure domain '" + domain
                        + "', so its loss would stop the cluster; one of its votes is being moved to another domain"));
        if (partitions.recovering() > 0) problems.add(partitions.recovering() + " partitions are recovering");
        if (partitions.shortOfCopies() > 0)
            problems.add(partitions.shortOfCopies() + " partitions are short of three whole copies");
        if (!fresh) problems.add("input is more than two intervals behind, so reads are marked stale");
        Set<String> notes = new TreeSet<>();
        otherProblems.forEach(line -> (line.startsWith(Status.NOTE) ? notes : problems).add(line));
        heartbeats.forEach((peer, heartbeat) -> {
            for (String line : heartbeat.problems()) {
                if (line.startsWith(Status.NOTE)) notes.add(line);
                else problems.add(peer.name() + ": " + line);
            }
        });
        problems.addAll(
                roster.stalledLinks().problems(context.tuning().stallAfter().toNanos()));
        boolean healthy = problems.isEmpty();
        heartbeats.forEach(
                (peer, heartbeat) -> heartbeat.notices().forEach(notice -> problems.add(peer.name() + ": " + notice)));
        Tally tally = context.tally();
        return new Status(
                Long.toHexString(state.cluster()),
                healthy,
                partitions.recovering() == 0 && fresh,
                context.self().name(),
                state.committed(),
                TimeUnit.NANOSECONDS.toMillis(Math.min(lagNanos, context.sinceNanos())),
                state.intervalMillis(),
                state.job().number(),
                Stream.concat(problems.stream(), notes.stream())
                        .limit(MOST_PROBLEMS)
                        .toList(),
                barrier,
                partitions,
                nodes,
                counts.owners(),
                List.copyOf(tally.timings),
                tally.hotKeys,
                tally.counters(),
                Release.CURRENT,
                nodes.stream()
                        .mapToLong(node -> node.load().keysKnownSinceMillis())
                        .max()
                        .orElse(0));
    }

    /** What a node can say when it reaches no controller. */
    public static Status lastKnown(
            ClusterState state, Tuning tuning, List<String> voters, List<String> problems, long lagNanos) {
        var counts = PartitionCounts.of(state);
        List<Status.NodeStatus> nodes = nodes(state, voters, counts, _ -> NO_LOAD);
        return new Status(
                Long.toHexString(state.cluster()),
                false,
                false,
                "",
                state.committed(),
                TimeUnit.NANOSECONDS.toMillis(lagNanos),
                state.intervalMillis(),
                state.jobs().isEmpty() ? 0 : state.job().number(),
                problems,
                List.of(),
                partitions(state, counts, nodes, tuning),
                nodes,
                counts.owners(),
                List.of(),
                List.of(),
                new Tally().counters(),
                Release.CURRENT,
                0);
    }

    /** The members, and then the nodes that have left. */
    private static List<Status.NodeStatus> nodes(
            ClusterState state, List<String> voters, PartitionCounts counts, Function<Peer, Status.NodeLoad> load) {
        List<Status.NodeStatus> nodes = new ArrayList<>();
        for (Member member : state.members()) {
            String name = member.name();
            int[] held = counts.places().getOrDefault(name, new int[Trio.SIZE]);
            int owned = held[0];
            int inherited = held[1] + held[2];
            boolean holdsCopies = owned + inherited > 0 || state.needsCopyOn(name);
            String condition = member.draining()
                    ? (holdsCopies || voters.contains(name) ? "draining" : "drained")
                    : state.sidelined().contains(name) ? "slow" : "up";
            nodes.add(new Status.NodeStatus(
                    name,
                    member.peer().address(),
                    condition,
                    voters.contains(name),
                    member.domain(),
                    member.weight(),
                    owned,
                    inherited,
                    load.apply(member.peer()),
                    holdsCopies));
        }
        for (Peer peer : state.absent()) {
            String condition = state.retired().contains(peer.name()) ? "retired" : "down";
            nodes.add(new Status.NodeStatus(
                    peer.name(), peer.address(), condition, voters.contains(peer.name()), "", 0, 0, 0, NO_LOAD, false));
        }
        return nodes;
    }

    private static Status.Partitions partitions(
            ClusterState state, PartitionCounts counts, List<Status.NodeStatus> nodes, Tuning tuning) {
        long debt = nodes.stream()
                .mapToLong(node -> node.load().replayDebtMillis())
                .max()
                .orElse(0);
        // A node's heirs replay side by side, on one core each at the least.
        int heirs = Math.clamp(state.members().size() - 1, 1, tuning.heirSpread());
        return new Status.Partitions(
                state.partitions(), counts.recovering(), counts.shortOfCopies(), counts.moving(), debt / heirs);
    }
}
