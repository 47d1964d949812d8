package io.tidetable.core.controller;

import io.tidetable.core.NodeConfig;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.port.Peer;
import io.tidetable.core.port.SnapshotPart;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.Grouping;
import io.tidetable.core.state.Proposal;
import io.tidetable.core.state.Trio;
import io.tidetable.wire.Problem;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns what the members report into decisions, one proposal at a time, and tells the members what was decided. */
final class Controller {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
    private static final Duration POLL = Duration.ofMillis(25);

    /** Each record costs every node a pass over all partitions, so new segments and checkpoints are gathered for this long at most. The segment that ends a recovery goes at once. */
    private static final Duration GATHERING = Duration.ofMillis(250);

    private final LeaderContext context;
    private final ClusterState state;
    private final OwnPauses pauses;
    private final Roster roster;
    private final Freshness freshness;
    private final Leases leases;
    private final Leavers leavers;
    private final Sidelines sidelines;
    private final Admissions admissions;
    private final Barrier barrier;
    private final Balancer balancer;
    private final Resignation resignation;
    private final Planner planner;
    private final DamagedCopies damaged;
    private final UnloadedPartitions unloaded;
    private final AdminDesk admin;
    private final StatusBoard board;
    private final Outage outage;
    private final List<Decision> activations = new ArrayList<>();
    private final List<Decision> checkpoints = new ArrayList<>();
    private ToMember.@Nullable Decided inFlight;
    private List<ToMember.State> image = List.of();
    private long activationsDueNanos;
    private long proposedNanos;
    private boolean installed;

    Controller(LeaderContext context) {
        this.context = context;
        state = context.state();
        pauses = new OwnPauses(context.now());
        var detector = new Detector(state, context.tuning());
        roster = new Roster(context, detector);
        freshness = new Freshness(context);
        leases = new Leases(context, roster, freshness);
        leavers = new Leavers(state, leases);
        sidelines = new Sidelines(context, roster, detector);
        admissions = new Admissions(context, roster, sidelines);
        resignation = new Resignation(context, roster);
        var tasks = new TaskTimes(state, detector);
        var costs = new PartitionCosts(state);
        barrier = new Barrier(context, freshness, leases, tasks, costs, this::step);
        balancer = new Balancer(context, roster, tasks, costs);
        planner = new Planner(
                context.tuning().heirSpread(),
                context.tuning().standbys(),
                Math.max(Planner.LEAST_NODES, context.config().seeds().size()));
        admin = new AdminDesk(context, leases, barrier, this::step);
        damaged = new DamagedCopies(state);
        unloaded = new UnloadedPartitions(context, roster);
        board = new StatusBoard(context, roster, freshness);
        outage = new Outage(context);
    }

    LeaderContext context() {
        return context;
    }

    void start() {
        if (state.cluster() != 0) {
            takeOver(List.of());
            return;
        }
        NodeConfig.Founding founding = context.config().founding();
        Deploys.describe(
                context,
                founding.job(),
                null,
                problem -> context.ports().host().halt("the job cannot run: " + problem),
                (_, catalog) -> {
                    long cluster = context.ports().host().randomLong() >>> 1 | 1;
                    takeOver(List.of(
                            new Decision.Found(cluster, founding.partitions(), founding.intervalMillis()),
                            new Decision.Deploy(founding.job(), catalog)));
                });
    }

    /** R3: first abort whatever the predecessor may have opened. If it is known to be dead, the same record replaces it. */
    private void takeOver(List<Decision> founding) {
        List<Decision> decisions = new ArrayList<>(founding);
        if (founding.isEmpty()) decisions.add(new Decision.Abort());
        decisions.add(new Decision.Takeover(context.self()));
        if (state.isMember(context.self())) decisions.addAll(repairs());
        propose(decisions);
    }

    private void propose(List<Decision> decisions) {
        var proposal = new Proposal(state.version(), context.ports().host().randomLong(), Grouping.of(decisions));
        proposedNanos = context.now();
        inFlight = ToMember.Decided.of(proposal, state);
        outage.proposed(proposal);
        context.ports().controlLog().propose(Proposal.CODEC.encode(proposal));
    }

    /** Takes a proposal that has changed the state. Returns false if it is not this controller's. */
    boolean decided(Proposal proposal) {
        if (inFlight == null || inFlight.proposal().nonce() != proposal.nonce()) return false;
        ToMember.Decided decided = inFlight;
        inFlight = null;
        state.members().forEach(member -> context.send(member.peer(), decided));
        // Following a failover's record takes this node a tenth of a second, which the others can spend on the same.
        context.ports().links().flush();
        if (!installed) leases.tookOver();
        leavers.follow();
        roster.follow();
        freshness.follow();
        admissions.review();
        barrier.decided(proposal);
        admin.decided();
        outage.decided(proposal);
        if (!installed) {
            installed = true;
            LOG.info(
                    "{} is the controller of cluster {}, at epoch {}",
                    context.self(),
                    Long.toHexString(state.cluster()),
                    state.committed());
            poll();
        }
        step();
        return true;
    }

    private void poll() {
        roster.age(pauses.look(context.now()));
        admissions.invite();
        leases.endNotices();
        reviewMembers();
        if (inFlight == null) resignation.consider(barrier.betweenEpochs());
        context.after(POLL.toNanos(), this::poll);
    }

    void reviewMembers() {
        admissions.review();
        step();
    }

    /** Returns whether the heartbeat calls for a decision at once. */
    private boolean heard(Peer from, ToController.Heartbeat heartbeat) {
        roster.heard(from, heartbeat);
        freshness.heard(from, heartbeat.producers());
        admissions.retire(heartbeat.retiring());
        if (heartbeat.vitals().diskFull()) admissions.review();
        return heartbeat.vitals().diskFull();
    }

    void receive(Peer from, ToController message) {
        if (!installed) return;
        if (message instanceof ToController.Join join) admissions.join(join);
        if (!state.isMember(from)) return;
        switch (message) {
            case ToController.Join _ -> {}
            case ToController.Follows follows -> leases.follows(from, follows.generation());
            case ToController.WantState _ -> image().forEach(part -> context.send(from, part));
            case ToController.Heartbeat heartbeat -> {
                boolean urgent = heard(from, heartbeat);
                leases.renew(from);
                if (!urgent) return;
            }
            case ToController.Alongside(ToController.Heartbeat heartbeat) -> {
                leases.owe(from);
                if (!heard(from, heartbeat)) return;
            }
            case ToController.Report report -> barrier.reported(from, report);
            case ToController.Lag lag -> barrier.lagged(from, lag);
            case ToController.Ran ran -> barrier.ran(from, ran);
            case ToController.Overflowed overflowed -> barrier.overflowed(overflowed);
            case ToController.GaveWay gaveWay -> barrier.gaveWay(gaveWay);
            case ToController.Prepared prepared -> barrier.prepared(from, prepared);
            case ToController.Activated activated -> {
                if (activations.isEmpty()) activationsDueNanos = context.now() + GATHERING.toNanos();
                activations.addAll(activated.segments());
            }
            case ToController.CopiesDamaged report -> damaged.reported(report);
            case ToController.Checkpointed done -> checkpoints.add(done.checkpoint());
            case ToController.Purged done -> checkpoints.add(new Decision.Purged(from.name(), done.epoch()));
            case ToController.Forward forward
            when forward.request() instanceof Request.GetStatus -> {
                Status status = board.status(
                        barrier.waitingFor(),
                        planner.awaited(),
                        Stream.of(
                                        barrier.problems(),
                                        sidelines.problems().stream()
                                                .map(Problem.Code.UNFIT_NODE::fault)
                                                .toList(),
                                        admin.erasureNotes())
                                .flatMap(List::stream)
                                .toList());
                context.send(
                        from,
                        new ToMember.Answer(
                                forward.ticket(),
                                new Reply.StatusReport(forward.request().id(), status)));
            }
            case ToController.Forward forward -> admin.request(from, forward);
        }
        step();
    }

    private List<ToMember.State> image() {
        if (image.isEmpty() || image.getFirst().version() != state.version())
            image = SnapshotPart.cut(state.snapshot(), context.tuning().chunkBytes()).stream()
                    .map(part -> new ToMember.State(state.version(), part))
                    .toList();
        return image;
    }

    /** Proposes the most pressing thing, or else moves the barrier on. */
    private void step() {
        if (inFlight != null || !installed) return;
        List<Decision> decisions = new ArrayList<>(barrier.outcome());
        if (decisions.isEmpty()) decisions.addAll(repairs());
        if (decisions.isEmpty() && barrier.takeEnd()) decisions.addAll(balancer.moves(barrier.full()));
        // Checkpoints ride with the next commit, and without one they are gathered, since each record costs every node.
        if (!decisions.isEmpty() || (barrier.idle() && context.now() - proposedNanos > GATHERING.toNanos())) {
            decisions.addAll(0, checkpoints);
            checkpoints.clear();
        }
        if (decisions.isEmpty()) {
            if (state.job().catalog().undatedWatches().isEmpty()) barrier.advance();
            return;
        }
        if (decisions.stream().anyMatch(Decision.Disruptive.class::isInstance) && barrier.interrupt())
            decisions.addFirst(new Decision.Abort());
        propose(decisions);
    }

    private List<Decision> repairs() {
        List<Decision> decisions = new ArrayList<>();
        if (!activations.isEmpty()
                && !leavers.anyMayAnswer()
                && (activations.size() >= state.layout().unsettled() || context.now() >= activationsDueNanos)) {
            decisions.addAll(activations);
            activations.clear();
        }
        List<Decision> aboutMembers = admissions.changes(barrier::commitsWithout);
        decisions.addAll(aboutMembers);
        ClusterState next = state.after(aboutMembers);
        // After a restart of all, the last node to be found gone would pass for a survivor, and inherit all its trios.
        // And a node that has restarted must see for which partitions its disk counted, before new terms end that.
        if (roster.allAccountedFor(next) && aboutMembers.stream().noneMatch(Decision.Admit.class::isInstance)) {
            List<Decision.Assign> terms = planner.repairs(next, roster.stalledLinks());
            context.tally().takeovers += terms.stream()
                    .filter(term -> takesFromSidelined(term, next))
                    .count();
            decisions.addAll(terms);
        }
        if (decisions.isEmpty()) decisions.addAll(damaged.newTerms());
        if (decisions.isEmpty()) decisions.addAll(unloaded.newTerms());
        if (decisions.isEmpty()) decisions.addAll(admin.next(barrier.hasSlack()));
        return decisions;
    }

    private static boolean takesFromSidelined(Decision.Assign term, ClusterState next) {
        Trio old = next.placement(term.partition()).assigned();
        return old.term() > 0
                && next.isMember(old.owner())
                && next.spares(old.owner().name());
    }
}
