package io.tidetable.core;

import io.netty.buffer.ByteBuf;
import io.tidetable.core.config.NodeConfig;
import io.tidetable.core.controller.Leadership;
import io.tidetable.core.controller.placement.FailoverRehearsal;
import io.tidetable.core.deputy.Deputy;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.DiskProbe;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Membership;
import io.tidetable.core.member.Pulses;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.Mail;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterOutline;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.NamedJobs;
import io.tidetable.core.replica.Replicas;
import io.tidetable.core.serve.Forwarder;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.Ports;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.jobs.JointErasure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One incarnation of a node: it hands each message and request to the role that it is for. */
public final class Node {
    private record Early(Peer from, Envelope envelope) {}

    private final Context context;
    private final Lease lease;
    private final DiskProbe disk;
    private final Membership membership;
    private final Pulses pulses;
    private final Forwarder forwarder;
    private final Leadership leadership;
    private final Deputy deputy;
    private List<Early> early = new ArrayList<>();
    private volatile @Nullable Roles roles;
    private volatile boolean drivesErasures;
    private List<JointErasure> seenErasures = List.of();
    private boolean anyErasureAwaits;
    private volatile @Nullable ClusterOutline outline;

    public Node(NodeConfig config, Ports ports) {
        context = new Context(config, ports, new ClusterState());
        lease = new Lease(context);
        disk = new DiskProbe(context);
        membership = new Membership(context, lease, disk, this::stateChanged);
        pulses = new Pulses(context);
        forwarder = new Forwarder(context, lease, membership);
        leadership = new Leadership(
                config,
                ports,
                lease,
                () -> Optional.ofNullable(roles).map(Roles::programs).orElse(Map.of()));
        deputy = new Deputy(ports);
    }

    /** What each voter applies the control log to. */
    public static ControlLog.Machine newMachine() {
        return new ClusterState();
    }

    /** Call once in a process, on any thread. It only makes the first failover quicker. */
    public static void rehearseFailover() {
        var _ = FailoverRehearsal.run();
    }

    /** On the protocol thread. */
    public void start() {
        // Until the cluster has caught up, cold code and its compilers crowd the cores, and epochs would wait behind
        // them.
        context.workers().mayYield(false);
        context.ports().controlLog().listen(leadership, context.host()::execute);
        context.ports().links().onGone(this::gone);
        membership.start();
    }

    private void gone(Peer peer) {
        if (peer.equals(context.state().controller()) && context.state().isMember(peer))
            context.ports().controlLog().gone(peer.name());
        leadership.reviewMembers();
    }

    /** On the protocol thread, except for a pulse. */
    public void receive(Peer from, Envelope envelope) {
        Roles member = roles;
        switch (envelope.message()) {
            case ToController message -> {
                if (!leadership.receive(from, message) && message instanceof ToController.Join)
                    membership.redirect(from);
            }
            case ToMember message -> receive(from, message);
            case Mail mail -> receive(envelope.format(), mail);
            default -> {
                if (member == null || isEarly(envelope)) early.add(new Early(from, envelope));
                else member.receive(from, envelope);
            }
        }
    }

    private void receive(Format format, Mail mail) {
        switch (mail) {
            case Mail.ToRow row -> deputy.passDown(format, row);
            case Mail.Down down -> context.uplink().receive(format, down);
            case Mail.Up up when up.controller().equals(context.self()) -> leadership.receive(format, up.letter());
            case Mail.Up up -> deputy.passUp(format, up);
            case Mail.FromRow row -> row.letters().forEach(letter -> leadership.receive(format, letter));
        }
    }

    /** An order finds a node behind while that waits for the whole state. */
    private boolean isEarly(Envelope envelope) {
        return envelope.routingVersion() > context.state().routingVersion()
                || (envelope.message() instanceof ToExecutor.Order order
                        && order.version() > context.state().version());
    }

    private void receive(Peer from, ToMember message) {
        long incarnation = context.self().incarnation();
        switch (message) {
            case ToMember.Invite invite -> membership.invited(invite);
            case ToMember.Decided decided -> membership.decided(from, decided);
            case ToMember.State state -> membership.received(from, state);
            case ToMember.SenderCopy copy -> leadership.keep(copy);
            case ToMember.Hiccups hiccups -> {
                leadership.keep(hiccups);
                pulses.setAlert(hiccups.alert());
            }
            case ToMember.Pulse _ -> pulses.echo(from);
            case ToMember.PulseEcho _ -> pulses.echoed(from);
            case ToMember.ProbationCopy copy -> leadership.keep(copy);
            case ToMember.Answer(long ticket, Reply reply) -> forwarder.answered(ticket, reply);
            case ToMember.Removed removed -> {
                if (removed.incarnation() == incarnation) context.host().restart("removed from the cluster");
            }
            case ToMember.Barred barred -> {
                if (barred.incarnation() == incarnation) context.host().halt(barred.reason());
            }
            case ToMember.AskToVouch request -> lease.vouchFor(from, request);
            case ToMember.Vouch vouch -> lease.witnesses().vouched(vouch);
            case ToMember.Reveal reveal -> {
                lease.announced(from, reveal);
                Roles member = roles;
                if (member != null) member.reads().publish();
            }
            case ToMember.Shed shed -> {
                Roles member = roles;
                if (member != null) member.shed(shed.streams());
            }
            case ToMember.Lease granted -> {
                lease.renew(from, granted);
                if (context.now() < lease.freshUntilNanos()) context.workers().mayYield(true);
                Roles member = roles;
                if (member != null) member.renewed();
            }
        }
    }

    private void stateChanged() {
        Roles member = roles;
        if (member == null) member = new Roles(context, lease, disk, membership);
        member.reconcile();
        roles = member;
        pulses.follow();
        drivesErasures = context.self().equals(context.state().controller())
                && (context.state().purges().pending().findAny().isPresent() || hasAwaitingErasure());
        outline = ClusterOutline.of(context.state(), context.self());
        List<Early> held = early;
        early = new ArrayList<>();
        held.forEach(message -> receive(message.from, message.envelope));
    }

    /** Thousands are kept, so they are searched only when they have changed. */
    private boolean hasAwaitingErasure() {
        NamedJobs jobs = context.state().namedJobs();
        if (!seenErasures.equals(jobs.erasures()))
            anyErasureAwaits = jobs.awaitingErasures().findAny().isPresent();
        seenErasures = jobs.erasures();
        return anyErasureAwaits;
    }

    /** Takes any request but a hello, on any thread. A read that need not wait is answered before this returns. */
    public void handle(Request request, Caller caller) {
        Roles member = roles;
        ClusterOutline known = outline;
        Optional<String> tooNew =
                Request.CODECS.objection(known == null ? Format.OLDEST_PEER : known.format(), request);
        if (tooNew.isPresent())
            caller.reply(
                    known == null
                            ? new Reply.Refused(request.id(), Refusal.UNAVAILABLE, notJoined())
                            : new Reply.Refused(request.id(), Refusal.INVALID, tooNew.get()));
        else if (request instanceof Request.ForController forwarded)
            context.host().execute(() -> forwarder.forward(forwarded, caller));
        else if (member == null) caller.reply(new Reply.Refused(request.id(), Refusal.UNAVAILABLE, notJoined()));
        else member.router().handle(request, caller);
    }

    /** Answers those of the reads that need no wait and no refusal. The rest are for {@link #handle}. Any thread. */
    public void read(Lookups batch) {
        Roles member = roles;
        if (member != null) member.router().read(batch);
    }

    /** As {@link io.tidetable.core.spi.UpdateIntake#offer}. */
    public boolean offerUpdate(ByteBuf in, int at, int length, Caller caller) {
        Roles member = roles;
        if (member != null) member.router().update(in, at, length, caller);
        return member != null;
    }

    private String notJoined() {
        String problem = context.ports().controlLog().problem();
        return "this node has not joined the cluster yet" + (problem.isEmpty() ? "" : ": " + problem);
    }

    /** Any thread. */
    public Replicas.StandbyCount standbys() {
        Roles member = roles;
        return member == null ? Replicas.StandbyCount.NONE : member.replicas().standbyCount();
    }

    /** That of the catalog by which this node judges requests, or 0. Any thread. */
    public int catalogVersion() {
        Roles member = roles;
        return member == null ? 0 : member.reads().catalogVersion();
    }

    /** Empty until this node has joined. Any thread. */
    public Optional<ClusterOutline> outline() {
        return Optional.ofNullable(outline);
    }

    /** Whether this node is the controller, and an erasure is pending. Any thread. */
    public boolean drivesErasures() {
        return drivesErasures;
    }

    /** For how long this node has had no lease, or zero. Any thread. */
    public Duration cutOffFor() {
        return lease.lapse();
    }

    /** Whether this node is a member with a lease, and serves all that it owns. Any thread. */
    public boolean ready() {
        Roles member = roles;
        return member != null && member.ready();
    }
}
