package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The part of {@link ClusterState} that says who is a member, who was, and who is to be given no work. */
final class Nodes {
    private static final int REMEMBERED_REMOVALS = 4096;

    final Map<String, Member> members = new TreeMap<>();
    /** The members' incarnations. Every decision of a recovery has every node ask for each partition's three. */
    final Set<Long> incarnations = new HashSet<>();

    final Map<String, Peer> absent = new TreeMap<>();
    final LinkedHashSet<Long> removed = new LinkedHashSet<>();
    final Set<String> retired = new TreeSet<>();
    /** Drained by an operator, which lasts through restarts. */
    final Set<String> decommissioned = new TreeSet<>();

    final Set<String> fenced = new TreeSet<>();

    /** The fenced members whose history has not been re-replicated. */
    final Set<String> fencedWithHistory = new TreeSet<>();

    /** Those of them that were fenced for silence. It only saves a wait, so an image leaves it out. */
    final Set<String> silent = new HashSet<>();

    /** The removed incarnations whose nodes are expected back with their disks. */
    final Set<Peer> awaited = new LinkedHashSet<>();

    void copy(Nodes other) {
        other.members.values().forEach(this::add);
        absent.putAll(other.absent);
        removed.addAll(other.removed);
        retired.addAll(other.retired);
        decommissioned.addAll(other.decommissioned);
        fenced.addAll(other.fenced);
        fencedWithHistory.addAll(other.fencedWithHistory);
        awaited.addAll(other.awaited);
    }

    void restore(StateImage image) {
        members.clear();
        incarnations.clear();
        image.members().forEach(this::add);
        absent.clear();
        image.absent().forEach(peer -> absent.put(peer.name(), peer));
        replace(removed, image.removed());
        replace(retired, image.retired());
        replace(decommissioned, image.decommissioned());
        replace(fenced, image.fenced());
        replace(fencedWithHistory, image.fencedWithHistory());
        replace(awaited, image.awaited());
        silent.clear();
    }

    boolean isMember(Peer peer) {
        return incarnations.contains(peer.incarnation());
    }

    void admit(Member member) {
        add(member);
        absent.remove(member.name());
        if (decommissioned.contains(member.name())) drain(member.name(), true);
    }

    void remove(Peer peer) {
        members.remove(peer.name());
        incarnations.remove(peer.incarnation());
        absent.put(peer.name(), peer);
        fencedWithHistory.remove(peer.name());
        removed.add(peer.incarnation());
        if (removed.size() > REMEMBERED_REMOVALS) removed.removeFirst();
    }

    void drain(String node, boolean draining) {
        members.computeIfPresent(node, (_, m) -> new Member(m.peer(), m.weight(), m.domain(), draining));
    }

    void decommission(String node, boolean draining) {
        include(decommissioned, node, draining);
        drain(node, draining);
    }

    void fence(String node, boolean aside) {
        include(fenced, node, aside);
        fencedWithHistory.remove(node);
    }

    void await(Peer node, boolean expected) {
        if (expected) awaited.add(node);
        else awaited.remove(node);
    }

    void fenceKeepingHistory(String node, boolean wasSilent) {
        include(silent, node, wasSilent);
        fenced.add(node);
        fencedWithHistory.add(node);
    }

    /** Whether that incarnation's old history still counts: it is fenced, or is about to get its places back. */
    boolean keepsHistory(Peer peer) {
        return isMember(peer) && (fencedWithHistory.contains(peer.name()) || !fenced.contains(peer.name()));
    }

    private void add(Member member) {
        members.put(member.name(), member);
        incarnations.add(member.peer().incarnation());
    }

    private static void include(Set<String> nodes, String node, boolean included) {
        if (included) nodes.add(node);
        else nodes.remove(node);
    }

    private static <T> void replace(Set<T> target, List<T> content) {
        target.clear();
        target.addAll(content);
    }
}
