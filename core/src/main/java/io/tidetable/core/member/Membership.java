package io.tidetable.core.member;

import io.tidetable.core.config.NodeConfig;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.core.spi.engine.SnapshotPart;
import io.tidetable.core.spi.storage.ClusterIdStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Joins the cluster and follows the control log's decisions.
 *
 * <pre>
 * joining -> member -> removed (the incarnation ends)
 * joining -> barred (the node stops)
 * </pre>
 */
public final class Membership {
    private static final Duration JOIN_PERIOD = Duration.ofMillis(100);

    private record Image(Peer sender, long version) {}

    private final Context context;
    private final ClusterState state;
    private final Lease lease;
    private final Runnable changed;
    private final Set<Peer> linked = new LinkedHashSet<>();
    private final Map<String, Long> joinRequestedNanos = new TreeMap<>();

    /** A former controller may still be sending its state when the next one begins, or may break off and take the lead again. */
    private final Map<Image, SnapshotPart.Joiner> arriving = new HashMap<>();

    private ToMember.Invite invite = new ToMember.Invite(0, "");
    private final DiskProbe disk;
    private @Nullable Peer askedForState;
    private boolean admitted;
    private byte[] openedInput = {};

    /** @param changed called after each change of the state, while this incarnation is a member */
    public Membership(Context context, Lease lease, DiskProbe disk, Runnable changed) {
        this.disk = disk;
        this.context = context;
        this.state = context.state();
        this.lease = lease;
        this.changed = changed;
    }

    public void start() {
        disk.start(this::join);
        context.every(JOIN_PERIOD, this::join);
    }

    private void join() {
        if (lease.held() || !disk.tried()) return;
        NodeConfig config = context.config();
        var join = new ToController.Join(
                new Member(
                        config.self(),
                        config.weight(),
                        config.domain(),
                        context.ports().otherJobs().drainsThisNode(),
                        config.build()),
                context.ports().mark().cluster(),
                disk.full() || context.ports().damage().failedSinceAdmission(),
                retiring());
        Set<String> addresses = new LinkedHashSet<>(config.seeds());
        addresses.add(config.self().address());
        if (invite.version() > 0) addresses.add(invite.address());
        addresses.forEach(address -> context.sendDiscovery(address, join));
    }

    /** Points a joining node at the controller, which need not be among that node's seeds, even if it is among this one's. */
    public void redirect(Peer joining) {
        joinRequestedNanos.put(joining.name(), context.now());
        if (invite.version() > 0) context.sendDiscovery(joining.address(), invite);
    }

    /** The nodes that have lately asked this one how to join. The controller may be unable to hear them. */
    public List<String> joining() {
        joinRequestedNanos.values().removeIf(nanos -> context.now() - nanos > Lease.LENGTH.toNanos());
        return List.copyOf(joinRequestedNanos.keySet());
    }

    public void invited(ToMember.Invite newer) {
        if (newer.version() > invite.version()) invite = newer;
    }

    /** Call for each opening of the present routing version, since the epoch's commit will not repeat its input. */
    public void opened(ToExecutor.Opening opening) {
        openedInput = opening.input();
    }

    public void decided(Peer from, ToMember.Decided decided) {
        Proposal proposal = decided.proposal();
        if (proposal.baseVersion() > state.version()) {
            // A request that found the controller without the lead was dropped, and it may have taken the lead again.
            if (!from.equals(askedForState)
                    || proposal.decisions().stream().anyMatch(Decision.Takeover.class::isInstance))
                context.ports()
                        .links()
                        .send(
                                from,
                                TrafficClass.PROMPT,
                                new Envelope(0, new ToController.WantState(state.cluster(), state.version())));
            askedForState = from;
        } else if (proposal.baseVersion() == state.version()) {
            state.apply(decided.completedBy(openedInput).unpack(state));
            advanced();
        }
    }

    public void received(Peer from, ToMember.State newer) {
        Optional<byte[]> snapshot = arriving.computeIfAbsent(
                        new Image(from, newer.version()), _ -> new SnapshotPart.Joiner())
                .add(newer.part());
        if (snapshot.isEmpty()) return;
        arriving.remove(new Image(from, newer.version()));
        askedForState = null;
        if (newer.version() <= state.version()) return;
        state.restore(snapshot.get());
        advanced();
    }

    private void advanced() {
        invited(new ToMember.Invite(state.version(), state.controller().address()));

        askedForState = null;
        arriving.keySet()
                .removeIf(image ->
                        image.version <= state.version() || state.nodes().wasRemoved(image.sender));
        ClusterIdStore mark = context.ports().mark();
        if (mark.cluster() != 0 && mark.cluster() != state.cluster()) {
            context.host().halt(foreignDisk(mark.cluster(), state.cluster()));
        } else if (state.format().number() > context.config().build().newestFormat()) {
            context.host().halt(context.config().build().misfit(state.format()));
        } else if (state.nodes().wasRemoved(context.self())) {
            context.host().restart("removed from the cluster");
        } else if (state.isMember(context.self())) {
            if (mark.cluster() == 0) mark.claim(state.cluster());
            mark.require(state.format());
            if (!admitted && !enter()) return;
            forgetRemoved();
            changed.run();
        }
    }

    /** Returns whether this incarnation may take up its work. */
    private boolean enter() {
        Optional<String> loss = LostCommits.shownBy(context.ports().chunks()::inventory, state);
        loss.ifPresent(context.host()::halt);
        context.ports().damage().admitted();
        admitted = loss.isEmpty();
        return admitted;
    }

    private void forgetRemoved() {
        for (Iterator<Peer> peers = linked.iterator(); peers.hasNext(); ) {
            Peer peer = peers.next();
            if (state.isMember(peer)) continue;
            context.ports().links().forget(peer);
            peers.remove();
        }
        state.members().forEach(member -> linked.add(member.peer()));
    }

    public static String foreignDisk(long onDisk, long cluster) {
        return "the data folder belongs to cluster %x, but this is cluster %x: move it away to join with an empty one"
                .formatted(onDisk, cluster);
    }

    /** Whether the name is surely no node's. A node that reaches no controller cannot tell. */
    public boolean stranger(String node) {
        return lease.held()
                && state.isMember(context.self())
                && !state.nodes().knows(node)
                && !context.ports().controlLog().voters().contains(node);
    }

    /** A retirement needs no quorum. Every node that knows of one repeats it to the controller, until the control log has it. */
    public List<String> retiring() {
        return context.ports().controlLog().retired().stream()
                .filter(node -> !state.retired().contains(node))
                .toList();
    }
}
