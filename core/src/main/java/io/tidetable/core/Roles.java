package io.tidetable.core;

import io.tidetable.core.epoch.Intake;
import io.tidetable.core.epoch.Runner;
import io.tidetable.core.epoch.SourcePlanner;
import io.tidetable.core.history.Checkpointer;
import io.tidetable.core.history.CopyAudit;
import io.tidetable.core.history.Keeper;
import io.tidetable.core.history.Replicas;
import io.tidetable.core.history.Scrub;
import io.tidetable.core.log.GroupCommit;
import io.tidetable.core.log.LogCopies;
import io.tidetable.core.log.OwnedLogs;
import io.tidetable.core.log.Updates;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.DiskProbe;
import io.tidetable.core.member.Health;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Membership;
import io.tidetable.core.member.Programs;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToKeeper;
import io.tidetable.core.message.ToLoans;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.message.ToRunner;
import io.tidetable.core.message.ToWitness;
import io.tidetable.core.port.Peer;
import io.tidetable.core.serve.FrontDoor;
import io.tidetable.core.serve.Loans;
import io.tidetable.core.serve.OwnReads;
import io.tidetable.core.serve.Reads;
import io.tidetable.core.serve.Scans;
import io.tidetable.core.state.ClusterState;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** What a node does as a member, and the order in which those roles follow each change of the state. */
final class Roles {
    private static final Duration HEARTBEAT = Duration.ofMillis(100);
    private static final int SMALL_CLUSTER = 10;

    private final Context context;
    private final Lease lease;
    private final Health health;
    private final Membership membership;
    private final Programs programs;
    private final Keeper keeper;
    private final Replicas replicas;
    private final Checkpointer checkpointer;
    private final LogCopies copies;
    private final Scrub scrub;
    private final OwnedLogs logs;
    private final GroupCommit groupCommit;
    private final Updates updates;
    private final Intake intake;
    private final SourcePlanner sources;
    private final Runner runner;
    private final Reads reads;
    private final Loans loans;
    private final Scans scans;
    private final FrontDoor frontDoor;
    private long beats;
    private long greetedTakeover;
    private long retainedFor = -1;

    Roles(Context context, Lease lease, DiskProbe disk, Membership membership) {
        health = new Health(context, disk);
        this.context = context;
        this.lease = lease;
        this.membership = membership;
        programs = new Programs(context, this::reconcile);
        keeper = new Keeper(context);
        replicas = new Replicas(context, lease, keeper, programs, this::reconcile);
        checkpointer = new Checkpointer(context, lease, replicas, keeper);
        CopyAudit audit = new CopyAudit(context, keeper);
        copies = new LogCopies(context, audit::countsAsWhole);
        scrub = new Scrub(context, audit, copies::snapshot);
        logs = new OwnedLogs(context, replicas);
        groupCommit = new GroupCommit(context);
        updates = new Updates(context, lease, replicas, logs, groupCommit);
        intake = new Intake(context, lease, programs, updates::anyPending);
        sources = new SourcePlanner(context);
        runner = new Runner(context, programs, replicas, updates, keeper, this::reconcile);
        reads = new Reads(context, lease, replicas);
        scans = new Scans(context, reads);
        loans = new Loans(context, reads);
        frontDoor = new FrontDoor(
                context, reads, new OwnReads(context, lease, reads, logs, copies), loans, scans, updates, intake);

        context.every(HEARTBEAT, this::beat);
    }

    void reconcile() {
        ClusterState state = context.state();
        programs.reconcile();
        runner.settle();
        checkpointer.reconcile();
        replicas.reconcile();
        reads.publish();
        followScans();
        if (retainedFor != state.committed()) {
            retainedFor = state.committed();
            replicas.retain(reads.oldestReadable(), scans.pinned());
        }
        logs.reconcile();
        groupCommit.reconcile();
        updates.reconcile();
        sources.reconcile();
        intake.reconcile();
        copies.reconcile();
        keeper.reconcile();
        runner.advance();
        if (greetedTakeover != state.takeovers()) {
            greetedTakeover = state.takeovers();
            heartbeat();
        }
    }

    void renewed() {
        reads.publish();
        intake.answer();
    }

    private void beat() {
        if (beats++ % beatsPerHeartbeat() == 0) heartbeat();
        reads.publish();
        followScans();
        updates.reconcile();
        replicas.tend();
        intake.review();
        checkpointer.startDue();
        scrub.beat();
        prepareOneLink();
    }

    /** Any member may become the controller, an heir or a hot row's owner, and then has no time for everybody's handshakes. */
    private void prepareOneLink() {
        var members = context.state().members();
        members.stream()
                .skip(Math.floorMod(context.self().incarnation() + beats, Math.max(1, members.size())))
                .findFirst()
                .ifPresent(member -> context.ports().links().prepare(member.peer()));
    }

    /** Heartbeats and their leases are most of what a large cluster's controller handles. Every lease rests on the voters'. */
    private int beatsPerHeartbeat() {
        return context.state().members().size() <= SMALL_CLUSTER
                        || context.ports()
                                .controlLog()
                                .voters()
                                .contains(context.self().name())
                ? 1
                : Math.clamp(context.tuning().suspectAfter().dividedBy(HEARTBEAT) / 3, 1, 3);
    }

    private void followScans() {
        scans.reconcile();
        replicas.closeDeparted(scans::uses);
    }

    private void heartbeat() {
        List<String> problems = Stream.of(
                        replicas.problems(),
                        logs.problems(),
                        context.ports().engine().problems(),
                        context.ports().sources().problems())
                .flatMap(List::stream)
                .toList();
        context.tellController(new ToController.Heartbeat(
                context.now(),
                health.vitals(Math.max(keeper.diskWaitNanos(), copies.diskWaitNanos())),
                replicas.warm(),
                membership.knocking(),
                membership.retiring(),
                checkpointer.load(intake.backlogBytes()),
                problems,
                scrub.notices()));
    }

    void receive(Peer from, Envelope envelope) {
        switch (envelope.message()) {
            case ToRunner message -> {
                if (envelope.generation() == context.state().generation()) run(from, message);
            }
            case ToLog.ToCopy message -> copies.receive(from, envelope.generation(), message);
            case ToLog.Synced synced -> groupCommit.synced(from, synced);
            case ToLog.Fenced fenced -> logs.fenced(from, fenced);
            case ToLog.Started started -> logs.started(from, started);
            case ToKeeper message -> keeper.receive(from, message);
            case ToWitness message -> intake.receive(from, message);
            case ToLoans.Borrow borrow -> frontDoor.handle(borrow.read(), loans.borrower(from));
            case ToLoans.Lent lent -> loans.lent(lent.reply());
            case ToController _, ToMember _ ->
                throw new IllegalArgumentException("not for a role: " + envelope.message());
        }
    }

    private void run(Peer from, ToRunner message) {
        switch (message) {
            case ToRunner.Tick tick -> intake.tick(tick);
            case ToRunner.Opening opening ->
                runner.open(opening.unpack(context.state().layout().owners()));
            case ToRunner.Records records -> runner.stage(from, records);
        }
    }

    Replicas replicas() {
        return replicas;
    }

    Reads reads() {
        return reads;
    }

    FrontDoor frontDoor() {
        return frontDoor;
    }

    boolean ready() {
        return lease.held() && reads.complete();
    }
}
