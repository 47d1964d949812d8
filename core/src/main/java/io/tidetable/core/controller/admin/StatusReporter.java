package io.tidetable.core.controller.admin;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.context.Tally;
import io.tidetable.core.controller.health.HeartbeatTracker;
import io.tidetable.core.controller.input.Freshness;
import io.tidetable.core.controller.placement.Planner;
import io.tidetable.core.controller.view.JobMonitor;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.metadata.decision.JobVersion;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.VoterCandidates;
import io.tidetable.wire.Status;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobStatus;
import io.tidetable.wire.upgrade.Release;
import io.tidetable.wire.view.JobView;
import io.tidetable.wire.view.Problem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts together the cluster's status. */
public final class StatusReporter {
    private static final Status.NodeLoad NO_LOAD =
            new Status.NodeLoad(0, 0, 0, 0, 0, 0, 0, 0, 0, List.of(), Status.Spill.NONE);
    private static final int MAX_PROBLEMS = 32;

    private final LeaderContext context;
    private final HeartbeatTracker tracker;
    private final Freshness freshness;
    private final JobMonitor job;

    /** Kept, since many ask during a recovery, when the controller has no time for passes over the partitions. */
    private @Nullable PartitionCounts counts;

    public StatusReporter(LeaderContext context, HeartbeatTracker tracker, Freshness freshness) {
        this.context = context;
        this.tracker = tracker;
        this.freshness = freshness;
        job = new JobMonitor(context.now());
    }

    public void heard(ToController.Heartbeat heartbeat) {
        job.heard(heartbeat.job(), context.now());
    }

    /** @param level whether no partition is to move */
    public Status status(
            List<String> barrier,
            Set<String> awaited,
            List<JobView.Watermark> watermarks,
            List<Problem> otherProblems,
            boolean level) {
        ClusterState state = context.state();
        Map<Peer, ToController.Heartbeat> heartbeats = tracker.heartbeats();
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
        List<Problem> all = new ArrayList<>(nodeProblems(awaited, counts.fewestHosts()));
        if (partitions.recovering() > 0)
            all.add(Problem.Code.RECOVERING.fault(partitions.recovering() + " partitions are recovering"));
        if (partitions.shortOfCopies() > 0)
            all.add(Problem.Code.SHORT_OF_COPIES.fault(
                    partitions.shortOfCopies() + " partitions are short of three whole copies"));
        if (!fresh)
            all.add(Problem.Code.STALE.fault("input is more than two intervals behind, so reads are marked stale"));
        if (state.job().spec().paused())
            all.add(Problem.Code.JOB.note("the job is paused, and takes no %s until you run: job resume"
                    .formatted(state.job().spec().pausesUpdates() ? "events or updates" : "events")));
        all.addAll(otherProblems);
        JobView view = job.view(
                        heartbeats.values().stream().map(ToController.Heartbeat::job),
                        state.nodes().fetchers().size(),
                        state.job().number(),
                        state.intervalNanos(),
                        context.now())
                .with(watermarks);
        all.addAll(JobMonitor.problems(view));
        heartbeats.forEach(
                (peer, heartbeat) -> heartbeat.problems().forEach(problem -> all.add(problem.reportedBy(peer.name()))));
        for (String link :
                tracker.stalledLinks().problems(context.tuning().stallAfter().toNanos()))
            all.add(Problem.Code.STALLED_LINK.fault(link));
        List<Problem> problems = all.stream()
                .distinct()
                .sorted(Comparator.comparing(Problem::severity))
                .limit(MAX_PROBLEMS)
                .toList();
        boolean healthy = problems.stream().noneMatch(problem -> problem.severity() == Problem.Severity.FAULT);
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
                problems.stream().map(Problem::line).toList(),
                barrier,
                partitions,
                nodes,
                counts.owners(),
                List.copyOf(tally.timings),
                tally.hotKeys,
                tally.counters(),
                view,
                context.config().build().release(),
                problems.stream().map(Problem::code).toList(),
                nodes.stream()
                        .mapToLong(node -> node.load().keysKnownSinceMillis())
                        .max()
                        .orElse(0),
                jobs(state, true, partitions.recovering() > 0 || !fresh),
                healthy
                        && level
                        && heartbeats.values().stream()
                                .noneMatch(beat -> beat.vitals().room().buildsStandbys()),
                Finalizing.status(state, controlLog.voters()));
    }

    /** What is wrong with the number of nodes, and with the voters. */
    private List<Problem> nodeProblems(Set<String> awaited, int fewestCopyHosts) {
        ClusterState state = context.state();
        ControlLog controlLog = context.ports().controlLog();
        List<Problem> problems = new ArrayList<>();
        if (!awaited.isEmpty())
            problems.add(Problem.Code.AWAITED_NODES.fault("waiting for " + awaited
                    + ", without which some update logs cannot be recovered; retire a machine that is gone for good"));
        if (state.members().size() < Planner.MIN_NODES && !controlLog.hasOneNode())
            problems.add(Problem.Code.TOO_FEW_NODES.fault("only %d nodes are up, and the promises need %d"
                    .formatted(state.members().size(), Planner.MIN_NODES)));
        Machines.shortage(state.members().stream().map(Member::peer).toList(), controlLog.voters(), fewestCopyHosts)
                .map(Problem.Code.TOO_FEW_NODES::note)
                .ifPresent(problems::add);
        Drains.stuck(state, controlLog.voters())
                .map(Problem.Code.STUCK_DRAIN::fault)
                .ifPresent(problems::add);
        // The control log looks at its voters only once a second, and a repair of little data can be quicker.
        List<String> lostVoters = controlLog.voters().stream()
                .filter(name -> state.member(name) == null)
                .toList();
        if (!controlLog.problem().isEmpty()) problems.add(Problem.Code.VOTERS.fault(controlLog.problem()));
        else if (!lostVoters.isEmpty() && state.members().size() >= Planner.MIN_NODES)
            problems.add(Problem.Code.VOTERS.fault(
                    "the voters " + lostVoters + " are not up, and have not been replaced yet"));
        new VoterCandidates(state.nodes().voterCandidates())
                .needlessMajority(controlLog.voters())
                .ifPresent(
                        domain -> problems.add(
                                Problem.Code.VOTERS.fault(
                                        "most voters are in the failure domain '" + domain
                                                + "', so its loss would stop the cluster; one of its votes is being moved to another domain")));
        return problems;
    }

    /** What a node can say when it reaches no controller. */
    public static Status lastKnown(
            ClusterState state, Tuning tuning, List<String> voters, List<Problem> problems, long lagNanos) {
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
                problems.stream().map(Problem::line).toList(),
                List.of(),
                partitions(state, counts, nodes, tuning),
                nodes,
                counts.owners(),
                List.of(),
                List.of(),
                new Tally().counters(),
                JobView.UNKNOWN,
                Release.CURRENT,
                problems.stream().map(Problem::code).toList(),
                0,
                jobs(state, false, true),
                false,
                Finalizing.status(state, voters));
    }

    /** The members, and then the nodes that have left. */
    private static List<Status.NodeStatus> nodes(
            ClusterState state, List<String> voters, PartitionCounts counts, Function<Peer, Status.NodeLoad> load) {
        List<Status.NodeStatus> nodes = new ArrayList<>();
        for (Member member : state.members()) {
            String name = member.name();
            int[] held = counts.places().getOrDefault(name, new int[ReplicaSet.SIZE]);
            int owned = held[0];
            int inherited = held[1] + held[2];
            boolean holdsCopies = owned + inherited > 0
                    || (state.nodes().restarts(member.peer())
                            ? state.holdsUpStop(member.peer())
                            : state.needsCopyOn(name));
            // A node that restarts may stop while its disk is still needed. A drained one may be wiped.
            String condition = member.draining()
                    ? (holdsCopies || state.needsCopyOn(name) || voters.contains(name) ? "draining" : "drained")
                    : state.nodes().fenced().contains(name) ? "slow" : "up";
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
                    holdsCopies,
                    member.build().release()));
        }
        for (Peer peer : state.nodes().absent()) {
            String condition = state.retired().contains(peer.name()) ? "retired" : "down";
            nodes.add(new Status.NodeStatus(
                    peer.name(),
                    peer.address(),
                    condition,
                    voters.contains(peer.name()),
                    "",
                    0,
                    0,
                    0,
                    NO_LOAD,
                    false,
                    ""));
        }
        return nodes;
    }

    private static Status.Partitions partitions(
            ClusterState state, PartitionCounts counts, List<Status.NodeStatus> nodes, Tuning tuning) {
        long debt = nodes.stream()
                .mapToLong(node -> node.load().replayDebtMillis())
                .max()
                .orElse(0);
        // A node's followers replay side by side, on one core each at the least.
        int followers = Math.clamp(state.members().size() - 1, 1, tuning.followerSpread());
        return new Status.Partitions(
                state.partitions(), counts.recovering(), counts.shortOfCopies(), counts.moving(), debt / followers);
    }

    /** A named job is listed as down. The client asks each one, so that this controller waits for none. */
    private static List<JobStatus> jobs(ClusterState state, boolean controlled, boolean stale) {
        if (state.jobs().isEmpty()) return List.of();
        JobVersion job = state.job();
        String condition = !controlled ? JobStatus.DOWN : job.spec().paused() ? JobStatus.PAUSED : JobStatus.RUNNING;
        var own = new JobStatus(
                JobDirectory.MAIN,
                job.number(),
                condition,
                state.committed(),
                stale,
                job.catalog().names().tables());
        return Stream.concat(
                        Stream.of(own),
                        state.namedJobs().directory().jobs().stream().map(JobStatus::unheard))
                .toList();
    }
}
