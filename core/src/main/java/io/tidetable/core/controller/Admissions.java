package io.tidetable.core.controller;

import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Membership;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.Member;
import io.tidetable.core.state.Trio;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides who is a member: admits new incarnations, expels dead ones, and sets aside those that hold up the rest. */
final class Admissions {
    private static final Logger LOG = LoggerFactory.getLogger(Admissions.class);
    private static final long INVITE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A disk that finishes nothing for this many stall limits is not merely overloaded. */
    private static final int HUNG_STALLS = 5;

    /** Where all disks are slow, it must also have waited this many times as long as most do. */
    private static final int HUNG_SYNCS = 12;

    private final Office office;
    private final ClusterState state;
    private final Roster roster;
    private final Detector detector;
    private final Sidelines sidelines;
    private final Map<String, ToController.Join> joining = new TreeMap<>();
    private final Set<String> retiring = new TreeSet<>();
    private final BrokenLinks brokenLinks;
    private final Probation quarantine;
    private final Reprieves reprieves;
    private long setAsideNanos;
    private long invitedNanos;
    private boolean reviewDue = true;

    Admissions(Office office, Roster roster, Detector detector, Sidelines sidelines, BrokenLinks brokenLinks) {
        this.brokenLinks = brokenLinks;
        this.sidelines = sidelines;
        this.office = office;
        this.roster = roster;
        this.detector = detector;
        state = office.state();
        quarantine = new Probation(office.tuning().stallAfter());
        reprieves = new Reprieves(office, detector);
        setAsideNanos = office.now() - office.tuning().stallAfter().toNanos();
        invitedNanos = Lease.never(office.now());
    }

    /** After a restart of all, no node knows where the controller is. */
    void invite() {
        if (office.now() - invitedNanos < INVITE_NANOS) return;
        invitedNanos = office.now();
        Set<String> absent = new LinkedHashSet<>(office.config().seeds());
        state.absent().stream()
                .filter(peer -> !state.retired().contains(peer.name()))
                .forEach(peer -> absent.add(peer.address()));
        state.members().forEach(member -> absent.remove(member.peer().address()));
        absent.forEach(address -> office.hail(
                address, new ToMember.Invite(state.version(), office.self().address())));
    }

    /** @param awaited the nodes that some partition cannot do without, which no quarantine keeps out */
    void join(ToController.Join join, Set<String> awaited) {
        Peer peer = join.member().peer();
        if (join.cluster() != 0 && join.cluster() != state.cluster()) {
            office.hail(
                    peer.address(),
                    new ToMember.Barred(peer.incarnation(), Membership.foreignDisk(join.cluster(), state.cluster())));
            return;
        }
        retire(join.retiring());
        detector.joining(peer);
        boolean needed =
                awaited.contains(peer.name()) || state.members().size() < Trio.SIZE || peer.equals(office.self());
        if (state.retired().contains(peer.name()))
            office.hail(
                    peer.address(),
                    new ToMember.Barred(peer.incarnation(), "node '" + peer.name() + "' has been retired"));
        else if (state.wasExpelled(peer)) office.hail(peer.address(), new ToMember.Expelled(peer.incarnation()));
        else if (state.member(peer.name()) == null && (needed || !quarantine.holds(peer.name(), office.now())))
            joining.put(peer.name(), join);
    }

    /** Has the next {@link #changes} look at every member, which is too much to do after each message. */
    void review() {
        reviewDue = true;
    }

    void retire(List<String> nodes) {
        for (String node : nodes) {
            if (state.knows(node) || office.ports().controlLog().voters().contains(node)) retiring.add(node);
        }
    }

    List<Decision> changes() {
        List<Decision> decisions = new ArrayList<>(0);
        for (ToController.Join join : joining.values()) {
            Member member = join.member();
            if (state.member(member.name()) != null || state.wasExpelled(member.peer())) continue;
            LOG.info("admitting {}", member.peer());
            decisions.add(new Decision.Admit(member));
            if (join.diskFull()) sidelines.diskFailed(member.name());
        }
        joining.clear();

        for (String node : retiring) {
            if (state.retired().contains(node)) continue;
            decisions.add(new Decision.Retire(node));
            office.ports().controlLog().retire(node);
        }
        retiring.clear();
        if (reviewDue) {
            decisions.addAll(sidelines.review());
            expel(decisions);
        }
        reviewDue = false;
        decisions.addAll(sidelines.take());
        return decisions;
    }

    private void expel(List<Decision> decisions) {
        Map<Peer, String> leaving = new LinkedHashMap<>();
        for (Peer peer : detector.silent()) {
            if (!reprieves.spareSilent(peer)) leaving.put(peer, "it is silent");
        }
        detector.gone().forEach(peer -> leaving.put(peer, "its process is gone"));
        for (String node : state.retired()) {
            Member member = state.member(node);
            if (member != null && mayExpel(member.peer())) leaving.put(member.peer(), "it is retired");
        }
        if (leaving.isEmpty())
            culprit()
                    .filter(peer -> (diskFails(peer) || !reprieves.spareStalled(peer)) && setAside(peer))
                    .ifPresent(peer ->
                            leaving.put(peer, diskStalled(peer) ? "its disk has stalled" : "its links have stalled"));
        leaving.forEach((peer, why) -> {
            LOG.warn("expelling {}: {}", peer, why);
            decisions.add(new Decision.Expel(peer));
        });
    }

    private boolean diskStalled(Peer peer) {
        ToController.Heartbeat last = roster.heartbeats().get(peer);
        return last != null && last.diskStalled();
    }

    /** A starved node's disk seems stalled too, but its trial writes are quick. */
    private boolean diskFails(Peer peer) {
        ToController.Heartbeat last = roster.heartbeats().get(peer);
        return last != null && last.diskStalled() && last.disk().worstSyncNanos() > state.intervalNanos();
    }

    private boolean mayExpel(Peer peer) {
        if (!peer.equals(office.self())) return true;
        office.ports().controlLog().resign();
        return false;
    }

    private boolean setAside(Peer peer) {
        setAsideNanos = office.now();
        if (!mayExpel(peer)) return false;
        brokenLinks.note(roster.heartbeats());
        quarantine.begin(peer.name(), office.now());
        if (diskStalled(peer)) sidelines.diskFailed(peer.name());
        else office.tally().nodesSetAside++;
        return true;
    }

    /** The node with a stalled disk, or at the end of the most stalled links. One at a time, so that overload sets off no storm. */
    private Optional<Peer> culprit() {
        long since = setAsideNanos + office.tuning().stallAfter().toNanos();
        if (office.now() < since || state.members().size() <= Trio.SIZE) return Optional.empty();
        Map<Peer, Integer> blame = new LinkedHashMap<>();
        List<Peer> stalledDisks = new ArrayList<>(0);
        List<Peer> hungDisks = new ArrayList<>(0);
        var heartbeats = roster.heartbeatsSince(since);
        double hungNanos = Math.max(
                (double) (HUNG_STALLS * office.tuning().stallAfter().toNanos()),
                HUNG_SYNCS * (double) Sidelines.usualSyncNanos(heartbeats.values()));
        heartbeats.forEach((peer, heartbeat) -> {
            if (heartbeat.diskStalled()) stalledDisks.add(peer);
            if (heartbeat.diskStalled() && heartbeat.disk().waitingNanos() > hungNanos) hungDisks.add(peer);
            for (Peer other : heartbeat.stalled()) {
                if (!state.isMember(other)) continue;
                blame.merge(peer, 2, Integer::sum);
                blame.merge(other, 3, Integer::sum);
            }
        });
        if (!hungDisks.isEmpty()) return Optional.of(hungDisks.getFirst());
        // When most disks struggle they are overloaded, and one fewer would not help. While an epoch waits for one of
        // them the rest are idle, and only their trial writes show it.
        long struggling = heartbeats.values().stream()
                .filter(heartbeat -> heartbeat.diskStalled()
                        || heartbeat.diskLate()
                        || heartbeat.disk().worstSyncNanos() > state.intervalNanos())
                .count();
        if (!stalledDisks.isEmpty() && struggling * 2 < state.members().size())
            return Optional.of(stalledDisks.getFirst());
        blame.computeIfPresent(office.self(), (_, count) -> count - 2);
        return blame.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
    }
}
