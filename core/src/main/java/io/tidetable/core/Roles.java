package io.tidetable.core;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.DiskProbe;
import io.tidetable.core.member.Health;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Membership;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.JobActivity;
import io.tidetable.core.message.Mail;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToDetour;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.message.ToHotRowCache;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.message.ToProbe;
import io.tidetable.core.message.ToReplicator;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.read.OwnReads;
import io.tidetable.core.read.Reads;
import io.tidetable.core.replica.Replicas;
import io.tidetable.core.serve.RequestRouter;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.wire.view.Problem;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/** What a node does as a member. It hands each change of the state, each beat and each message to the {@link Role}s. */
final class Roles {
    static final Duration BEAT = Duration.ofMillis(100);

    private final Context context;
    private final Lease lease;
    private final Health health;
    private final Membership membership;
    private final ReplicaRole rows;
    private final ReadRole reading;
    private final UpdateRole log;
    private final EpochRole epochs;
    private final UpkeepRole upkeep;
    private final ProbeRole probes;
    private final HeartbeatRole heartbeats;
    private final RequestRouter router;

    /** In the order of their making, so each comes after all that it was given. */
    private final List<Role> roles;

    /** The roles that have yet to follow the last change. */
    private final Queue<Role> unreconciled = new ArrayDeque<>();

    private long routingVersion = -1;

    /** Whether the last change has kept the routing version. */
    private boolean calm;

    private boolean toldOfJobProblem;

    Roles(Context context, Lease lease, DiskProbe disk, Membership membership) {
        this.context = context;
        this.lease = lease;
        this.membership = membership;
        health = new Health(context, disk);
        rows = new ReplicaRole(context, lease, this::reconcile);
        reading = new ReadRole(context, lease, rows);
        log = new UpdateRole(context, lease, rows);
        epochs = new EpochRole(context, lease, rows, log, this::reconcile);
        upkeep = new UpkeepRole(context, rows, log);
        probes = new ProbeRole(context);
        heartbeats = new HeartbeatRole(context, lease.spread(), this::heartbeat);
        epochs.ingest.onReport(heartbeats::accompany);
        epochs.executor.onPrepared(() -> {
            reading.reportPools();
            heartbeats.accompany();
        });
        roles = List.of(rows, reading, log, epochs, upkeep, probes, heartbeats);
        var ownReads = new OwnReads(context, reading.reads, log.logs, log.copies, log.hidden);
        router = new RequestRouter(
                context,
                lease,
                reading.reads,
                ownReads,
                reading.hotRowCache,
                reading.scans,
                log.updates,
                epochs.ingest);
        context.every(BEAT, () -> roles.forEach(role -> context.host().continueWith(role::beat)));
    }

    void reconcile() {
        lease.spread().follow();
        // First, or a worker that the compiler is about to starve would take the aborted epoch back.
        if (context.state().layout().recovering()) context.workers().hurry();
        // The epoch under way holds the replicas, so it is committed or aborted before any role looks at them.
        boolean ranNewest = epochs.executor.settle();
        calm = routingVersion == context.state().routingVersion();
        routingVersion = context.state().routingVersion();
        unreconciled.clear();
        unreconciled.addAll(roles);
        if (calm && ranNewest) followCommit();
        else reconcileRest();
    }

    Map<Integer, Program> programs() {
        return rows.programs.all();
    }

    /** After an ordinary commit, every replica that serves is at its head. Reads and updates need no more, so they are served between the roles. */
    private void followCommit() {
        reading.reads.publish();
        log.logs.reconcile();
        roles.forEach(_ -> context.host().continueWith(this::reconcileNext));
    }

    private void reconcileRest() {
        while (!unreconciled.isEmpty()) reconcileNext();
    }

    private void reconcileNext() {
        Role role = unreconciled.poll();
        if (role == null) return;
        role.reconcile();
        if (calm && role.equals(reading)) confirmAtOnce();
        // Or the status could name the problem after this node has run an epoch.
        if (unreconciled.isEmpty()
                && toldOfJobProblem
                && rows.programs.problems().isEmpty()) context.tellController(heartbeat());
    }

    /** An epoch is revealed only once every node has confirmed its commit, so the confirmation does not wait for the other roles. */
    private void confirmAtOnce() {
        lease.spread().confirm();
        context.ports().links().flush();
    }

    void shed(List<StreamId> streams) {
        epochs.ingest.shed(Set.copyOf(streams));
    }

    void renewed() {
        reading.reads.publish();
        log.logs.renewed();
        epochs.ingest.answer();
    }

    private ToController.Heartbeat heartbeat() {
        // They share the packet of the heartbeat.
        epochs.ingest.nameSenders();
        toldOfJobProblem = !rows.programs.problems().isEmpty();
        List<Problem> problems = Stream.of(
                        rows.programs.problems().stream().map(Problem.Code.JOB::fault),
                        rows.replicas.problems().stream().map(Problem.Code.PARTITION::fault),
                        rows.replicas.spilling().problem().stream(),
                        log.logs.problems().stream().map(Problem.Code.UPDATE_LOG::fault),
                        upkeep.scrub.problems().stream().map(Problem.Code.DISK_DAMAGE::fault),
                        upkeep.scrub.notices().stream().map(Problem.Code.DISK_DAMAGE::notice),
                        context.ports().engine().problems().stream().map(Problem.Code.JOB::fault),
                        epochs.ingest.problems().stream(),
                        context.ports().sources().problems().stream())
                .flatMap(each -> each)
                .toList();
        return new ToController.Heartbeat(
                context.now(),
                health.vitals(
                        Math.max(rows.replicator.diskWaitNanos(), log.copies.diskWaitNanos()),
                        toldOfJobProblem,
                        rows.replicas.rowBudget(),
                        rows.replicas.standbyCount().unbuilt(),
                        rows.checkpointer.lineagePercent()),
                rows.replicas.warm(),
                membership.joining(),
                membership.retiring(),
                rows.checkpointer.load(epochs.ingest.backlogBytes()),
                new JobActivity(
                        context.ports().engine().takeStageWork(),
                        context.ports().readTimes().take(),
                        context.ports().sources().topics()),
                problems);
    }

    void receive(Peer from, Envelope envelope) {
        if (!(envelope.message() instanceof ToLog.Append || envelope.message() instanceof ToLog.Synced))
            reconcileRest();
        switch (envelope.message()) {
            case ToExecutor message -> {
                if (message instanceof ToExecutor.Opening) reading.epochOpened();
                epochs.keep(from, envelope.routingVersion(), message);
                if (envelope.routingVersion() != context.state().routingVersion()) return;
                if (message instanceof ToExecutor.Opening opening) membership.opened(opening);
                epochs.receive(from, message);
            }
            case ToLog message -> {
                log.receive(from, envelope.routingVersion(), message);
                if (message instanceof ToLog.Fenced) epochs.executor.advance();
            }
            case ToReplicator message -> rows.replicator.receive(from, message);
            case ToDetour message -> router.receive(from, message);
            case ToProbe message -> probes.receive(from, message);
            case ToHotRowCache.Borrow borrow -> router.handle(borrow.read(), reading.hotRowCache.borrower(from));
            case ToHotRowCache.Lent lent -> reading.hotRowCache.lent(lent.reply());
            case Mail _, ToController _, ToMember _ ->
                throw new IllegalArgumentException("not for a role: " + envelope.message());
        }
    }

    Replicas replicas() {
        return rows.replicas;
    }

    Reads reads() {
        return reading.reads;
    }

    RequestRouter router() {
        return router;
    }

    boolean ready() {
        return lease.held() && reading.reads.complete();
    }
}
