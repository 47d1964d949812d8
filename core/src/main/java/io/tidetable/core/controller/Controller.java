package io.tidetable.core.controller;

import io.tidetable.core.config.NodeConfig;
import io.tidetable.core.controller.admin.AdminService;
import io.tidetable.core.controller.admin.Candidate;
import io.tidetable.core.controller.admin.StatusReporter;
import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.epoch.EpochCoordinator;
import io.tidetable.core.controller.health.FailureDetector;
import io.tidetable.core.controller.health.HeartbeatTracker;
import io.tidetable.core.controller.health.LoneSilence;
import io.tidetable.core.controller.health.OwnPauses;
import io.tidetable.core.controller.health.TaskTimes;
import io.tidetable.core.controller.input.Freshness;
import io.tidetable.core.controller.input.MissingSenders;
import io.tidetable.core.controller.input.SenderDirectory;
import io.tidetable.core.controller.membership.Admissions;
import io.tidetable.core.controller.membership.Fencing;
import io.tidetable.core.controller.membership.Hearing;
import io.tidetable.core.controller.membership.Leases;
import io.tidetable.core.controller.membership.Outage;
import io.tidetable.core.controller.membership.Probation;
import io.tidetable.core.controller.membership.Resignation;
import io.tidetable.core.controller.placement.Balancer;
import io.tidetable.core.controller.placement.DamagedCopies;
import io.tidetable.core.controller.placement.PartitionCosts;
import io.tidetable.core.controller.placement.Planner;
import io.tidetable.core.controller.placement.UnloadedPartitions;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Grouping;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import io.tidetable.wire.codec.Format;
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
    private final HeartbeatTracker tracker;
    private final TaskTimes tasks;
    private final MissingSenders missing;
    private final Freshness freshness;
    private final Leases leases;
    private final LoneSilence lone;
    private final Fencing fencing;
    private final Admissions admissions;
    private final EpochCoordinator coordinator;
    private final Balancer balancer;
    private final Hearing hearing;
    private final Resignation resignation;
    private final Planner planner;
    private final DamagedCopies damaged;
    private final UnloadedPartitions unloaded;
    private final AdminService admin;
    private final StatusReporter statusReporter;
    private final Outage outage;
    private final StateTransfers transfers;
    private final PatienceCopies patienceCopies;
    private final List<Decision> activations = new ArrayList<>();
    private final List<Decision> checkpoints = new ArrayList<>();
    private ToMember.@Nullable Decided inFlight;
    private long activationsDueNanos;
    private long proposedNanos;
    private boolean installed;

    Controller(
            LeaderContext context,
            SenderDirectory senders,
            Probation probation,
            ToMember.Hiccups hiccups,
            Lease inherited) {
        this.context = context;
        state = context.state();
        var detector = new FailureDetector(state, context.tuning());
        pauses = new OwnPauses(detector.patience(), context.now());
        tracker = new HeartbeatTracker(context, detector, inherited.unrenewedNanos());
        missing = new MissingSenders(context, senders);
        freshness = new Freshness(context, missing, inherited.freshNanos());
        leases = new Leases(context, tracker, freshness);
        lone = new LoneSilence(context, tracker, detector, missing::hasPlainSenders);
        fencing = new Fencing(context, tracker, detector, lone, probation);
        admissions = new Admissions(context, tracker, fencing);
        hearing = new Hearing(context);
        resignation = new Resignation(context, tracker, hearing);
        tasks = new TaskTimes(context, detector);
        var costs = new PartitionCosts(state);
        patienceCopies = new PatienceCopies(context, hiccups, detector.patience());
        coordinator = new EpochCoordinator(context, freshness, leases, tasks, costs, tracker.disks(), this::step);
        balancer = new Balancer(context, tracker, tasks, costs);
        planner = context.ports().controlLog().hasOneNode()
                ? Planner.ofOneNode()
                : new Planner(
                        context.tuning().followerSpread(), context.tuning().standbys(), this::mayStart);
        admin = new AdminService(context, leases, coordinator, this::step);
        damaged = new DamagedCopies(state);
        unloaded = new UnloadedPartitions(context, tracker);
        statusReporter = new StatusReporter(context, tracker, freshness);
        outage = new Outage(context, lone::failedOver);
        transfers = new StateTransfers(context);
    }

    private boolean mayStart(int members) {
        int seeds = Math.max(
                context.ports().controlLog().leastFounders(),
                context.config().seeds().size());
        return context.ports().names().mayStart(members, seeds);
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
        Candidate.founding(founding.job())
                .describe(context, problem -> context.ports().host().halt("the job cannot run: " + problem), first -> {
                    long cluster = context.ports().host().randomLong() >>> 1 | 1;
                    takeOver(List.of(
                            new Decision.Found(cluster, founding.partitions(), founding.intervalMillis()),
                            new Decision.Deploy(first.job(), first.catalog())));
                });
    }

    /** R3: first abort whatever the predecessor may have opened. If it is known to be dead, the same record replaces it. */
    private void takeOver(List<Decision> founding) {
        List<Decision> decisions = new ArrayList<>(founding);
        if (founding.isEmpty()) decisions.add(new Decision.Abort());
        decisions.add(new Decision.Takeover(context.self()));
        // A cluster that has stopped in order to skip releases goes straight to the oldest format that this one writes.
        int least = founding.isEmpty()
                ? context.config().build().oldestFormat()
                : context.config().founding().format().number();
        if (least > state.format().number()) decisions.add(new Decision.Finalize(least));
        if (state.isMember(context.self())) decisions.addAll(repairs());
        propose(decisions);
    }

    private void propose(List<Decision> decisions) {
        var proposal = new Proposal(state.version(), context.ports().host().randomLong(), Grouping.of(decisions));
        proposedNanos = context.now();
        inFlight = ToMember.Decided.of(proposal, state);
        outage.proposed(proposal);
        Format format = state.cluster() == 0 ? context.config().founding().format() : state.format();
        context.ports().controlLog().propose(Proposal.CODEC.encode(format, proposal));
    }

    /** Takes a proposal that has changed the state. Returns false if it is not this controller's. */
    boolean decided(Proposal proposal) {
        if (inFlight == null || inFlight.proposal().nonce() != proposal.nonce()) return false;
        ToMember.Decided decided = inFlight;
        inFlight = null;
        leases.reads().announceReveal();
        coordinator.announce(decided);
        // Following a failover's record takes this node a tenth of a second, which the others can spend on the same.
        if (proposal.decisions().stream().anyMatch(Decision.Disruptive.class::isInstance))
            context.dispatch().flush();
        context.ports().links().flush();
        tracker.follow();
        leases.reads().follow();
        freshness.follow();
        patienceCopies.follow();
        admissions.review();
        coordinator.decided(proposal);
        transfers.decided(proposal);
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
        context.continueWith(this::step);
        return true;
    }

    private void poll() {
        long listenedNanos = pauses.look(context.now());
        context.dispatch().age(listenedNanos);
        tracker.age(listenedNanos, tasks.late() || coordinator.isLate());
        admissions.invite();
        leases.reads().poll();
        missing.poll();
        patienceCopies.follow();
        reviewMembers();
        fencing.tellVoters();
        resignation.consider(inFlight != null, false);
        context.after(POLL.toNanos(), this::poll);
    }

    void reviewMembers() {
        admissions.review();
        step();
    }

    /** Returns whether the heartbeat calls for a decision at once. */
    private boolean heard(Peer from, ToController.Heartbeat heartbeat) {
        hearing.heartbeat(from);
        tracker.heard(from, heartbeat);
        tasks.heard(from, heartbeat);
        statusReporter.heard(heartbeat);
        admissions.retire(heartbeat.retiring());
        if (heartbeat.vitals().diskFull()) admissions.review();
        return heartbeat.vitals().diskFull();
    }

    void receive(Peer from, ToController message) {
        if (message instanceof ToController.Join join)
            hearing.askedToJoin(join.member().peer());
        if (!installed) return;
        if (message instanceof ToController.Join join) admissions.join(join);
        if (!state.isMember(from)) return;
        switch (message) {
            case ToController.Join _ -> {}
            case ToController.Follows follows -> leases.follows(from, follows);
            case ToController.Silent silent -> {
                lone.heard(from, silent);
                admissions.review();
            }
            case ToController.PoolsRead _ -> leases.poolsRead();
            case ToController.Senders senders -> missing.heard(from, senders);
            case ToController.WantState(long cluster, long version) ->
                transfers.asked(from, cluster == state.cluster() ? version : 0);
            case ToController.Heartbeat heartbeat -> {
                boolean urgent = heard(from, heartbeat);
                leases.renew(from);
                if (!urgent) return;
            }
            case ToController.Alongside(ToController.Heartbeat heartbeat) -> {
                leases.owe(from);
                if (!heard(from, heartbeat)) return;
            }
            case ToController.Report report -> coordinator.reported(from, report);
            case ToController.Lag lag -> coordinator.lagged(from, lag);
            case ToController.Ran ran -> coordinator.ran(from, ran);
            case ToController.Overflowed overflowed -> coordinator.overflowed(overflowed);
            case ToController.GaveWay gaveWay -> coordinator.gaveWay(gaveWay);
            case ToController.Prepared prepared -> coordinator.prepared(from, prepared);
            case ToController.Activated activated -> {
                if (activations.isEmpty()) activationsDueNanos = context.now() + GATHERING.toNanos();
                activations.addAll(activated.segments());
            }
            case ToController.CaughtUp report -> balancer.caughtUp(from, report);
            case ToController.CopiesDamaged report -> damaged.reported(report);
            case ToController.Checkpointed done -> checkpoints.add(done.checkpoint());
            case ToController.Copied done -> checkpoints.add(done.copied());
            case ToController.Purged done -> checkpoints.add(new Decision.Purged(from.name(), done.epoch()));
            case ToController.Forward forward
            when forward.request() instanceof Request.GetStatus -> {
                Status status = statusReporter.status(
                        coordinator.waitingFor(),
                        planner.awaited(),
                        coordinator.watermarks(),
                        Stream.of(
                                        coordinator.problems(),
                                        missing.problem().stream().toList(),
                                        fencing.problems(),
                                        balancer.notes(),
                                        admin.erasureNotes())
                                .flatMap(List::stream)
                                .toList(),
                        balancer.isLevel());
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

    /** Proposes the most pressing thing, or else moves the epoch coordinator on. */
    private void step() {
        if (inFlight != null || !installed) return;
        List<Decision> decisions = new ArrayList<>(coordinator.outcome());
        if (decisions.isEmpty()) decisions.addAll(repairs());
        if (decisions.isEmpty() && !awaitsSpread() && coordinator.takeEnd()) {
            context.dispatch().flush();
            context.ports().links().flush();
            if (!freshness.isCatchingUp()) decisions.addAll(balancer.moves(coordinator.full()));
            if (decisions.isEmpty()) resignation.consider(false, true);
        }
        // Checkpoints ride with the next commit, and without one they are gathered, since each record costs every node.
        if (!decisions.isEmpty() || (coordinator.idle() && context.now() - proposedNanos > GATHERING.toNanos())) {
            decisions.addAll(0, checkpoints);
            checkpoints.clear();
        }
        if (decisions.isEmpty()) {
            if (state.job().catalog().undatedWatches().isEmpty() && !resignation.isUnderWay()) coordinator.advance();
            return;
        }
        if (decisions.stream().anyMatch(Decision.Disruptive.class::isInstance) && coordinator.interrupt())
            decisions.addFirst(new Decision.Abort());
        propose(decisions);
    }

    /** Planning moves can take a tenth of a second, and pooled reads would wait that long for the news that the commit has spread. */
    private boolean awaitsSpread() {
        return leases.reads().isAboutToReveal() && !coordinator.isTickDue();
    }

    private List<Decision> repairs() {
        List<Decision> decisions = new ArrayList<>();
        if (!activations.isEmpty()
                && (activations.size() >= state.layout().unsettled() || context.now() >= activationsDueNanos)) {
            decisions.addAll(activations);
            activations.clear();
        }
        List<Decision> aboutMembers = admissions.changes(coordinator::commitsWithout);
        decisions.addAll(aboutMembers);
        ClusterState next = state.after(aboutMembers);
        // After a restart of all, the last node to be found gone would pass for a survivor, and inherit all its replica
        // sets.
        // And a node that has restarted must see for which partitions its disk counted, before new terms end that.
        if (tracker.allAccountedFor(next) && aboutMembers.stream().noneMatch(Decision.Admit.class::isInstance)) {
            List<Decision.Assign> terms = planner.repairs(next, tracker.stalledLinks());
            context.tally().takeovers +=
                    terms.stream().filter(term -> takesFromFenced(term, next)).count();
            decisions.addAll(terms);
        }
        if (decisions.isEmpty()) decisions.addAll(damaged.newTerms());
        if (decisions.isEmpty()) decisions.addAll(unloaded.newTerms());
        if (decisions.isEmpty()) decisions.addAll(admin.next(coordinator.hasSlack()));
        return decisions;
    }

    private static boolean takesFromFenced(Decision.Assign term, ClusterState next) {
        ReplicaSet old = next.placement(term.partition()).assigned();
        return old.term() > 0
                && next.isMember(old.owner())
                && next.nodes().spares(old.owner().name());
    }
}
