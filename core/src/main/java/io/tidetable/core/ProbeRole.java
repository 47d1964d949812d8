package io.tidetable.core;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.ToProbe;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Times the links that updates do not time. Those are the links between owners and followers while epochs have few updates, and the
 * links to fenced nodes, which must not return while their network is still sick. An idle cluster with no fenced node sends nothing.
 */
final class ProbeRole implements Role {
    /** A link with so many timed answers in a check period needs no probe. */
    private static final int ENOUGH_ANSWERS = 8;

    /** A fenced node gets about so many probes in each beat at most, from all members together. */
    private static final int MOST_PROBES = 16;

    private final Context context;
    private final ClusterState state;
    private final Set<Peer> unanswered = new HashSet<>();
    private List<Peer> partners = List.of();
    private long partnersVersion = -1;
    private long committed;
    private long busyUntilNanos;
    private long beats;

    ProbeRole(Context context) {
        this.context = context;
        state = context.state();
        committed = state.committed();
        busyUntilNanos = context.now();
    }

    @Override
    public void reconcile() {
        if (committed != state.committed()) busyUntilNanos = context.now() + 2 * state.intervalNanos();
        committed = state.committed();
    }

    @Override
    public void beat() {
        beats++;
        unanswered.removeIf(peer -> !state.isMember(peer));
        // A fenced node is compared with the others, so those are timed too.
        if (context.now() - busyUntilNanos < 0 || !state.nodes().fenced().isEmpty()) probeOnePartner();
        int beatsPerProbe = Math.ceilDiv(Math.max(1, state.members().size()), MOST_PROBES);
        if (Math.floorMod(context.self().incarnation() + beats, beatsPerProbe) != 0) return;
        state.nodes().fenced().stream()
                .map(state::member)
                .filter(Objects::nonNull)
                .map(Member::peer)
                .forEach(this::probe);
    }

    private void probeOnePartner() {
        if (partnersVersion != state.routingVersion()) findPartners();
        if (partners.isEmpty()) {
            probeOneFitMember();
            return;
        }
        Peer partner = partners.get(Math.floorMod(beats, partners.size()));
        if (context.waits().answers(partner, context.now()) < ENOUGH_ANSWERS) probe(partner);
    }

    /** A node without partitions would look flawless if nothing timed it, and no fenced node could match that on a noisy network. */
    private void probeOneFitMember() {
        Set<String> fenced = state.nodes().fenced();
        if (fenced.isEmpty() || fenced.contains(context.self().name())) return;
        List<Member> fit = state.nodes().fitMembers();
        if (fit.isEmpty()) return;
        probe(fit.get(Math.floorMod(context.self().incarnation() + beats, fit.size()))
                .peer());
    }

    private void findPartners() {
        partnersVersion = state.routingVersion();
        Set<Peer> found = new LinkedHashSet<>();
        for (int partition = 0; partition < state.partitions(); partition++) {
            List<Peer> replicaSet = state.placement(partition).assigned().peers();
            if (!replicaSet.contains(context.self())) continue;
            if (replicaSet.getFirst().equals(context.self())) found.addAll(replicaSet);
            else found.add(replicaSet.getFirst());
        }
        found.remove(context.self());
        partners = List.copyOf(found);
    }

    private void probe(Peer peer) {
        if (!peer.equals(context.self()) && state.isMember(peer) && unanswered.add(peer))
            context.send(peer, TrafficClass.PROMPT, new ToProbe.Probe(context.now()));
    }

    void receive(Peer from, ToProbe message) {
        switch (message) {
            case ToProbe.Probe(long sentNanos) -> context.send(from, TrafficClass.PROMPT, new ToProbe.Echo(sentNanos));
            case ToProbe.Echo(long sentNanos) -> {
                unanswered.remove(from);
                context.waits().tried(from, sentNanos, Roles.BEAT.toNanos(), context.now());
            }
        }
    }
}
