package io.tidetable.core.state;

import io.tidetable.core.port.Peer;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The part of {@link ClusterState} that says who is a member, who was, and who is to be given no work. */
final class Nodes {
    private static final int REMEMBERED_EXPULSIONS = 4096;

    final Map<String, Member> members = new TreeMap<>();
    /** The members' incarnations. Every decision of a recovery has every node ask for each partition's three. */
    final Set<Long> incarnations = new HashSet<>();

    final Map<String, Peer> absent = new TreeMap<>();
    final LinkedHashSet<Long> expelled = new LinkedHashSet<>();
    final Set<String> retired = new TreeSet<>();
    /** Drained by an operator, which lasts through restarts. */
    final Set<String> vacated = new TreeSet<>();

    final Set<String> sidelined = new TreeSet<>();

    /** The sidelined members whose history has not been replaced. */
    final Set<String> passedOver = new TreeSet<>();

    /** Those of them that were passed over for silence. It only saves a wait, so an image leaves it out. */
    final Set<String> silent = new HashSet<>();

    void copy(Nodes other) {
        other.members.values().forEach(this::add);
        absent.putAll(other.absent);
        expelled.addAll(other.expelled);
        retired.addAll(other.retired);
        vacated.addAll(other.vacated);
        sidelined.addAll(other.sidelined);
        passedOver.addAll(other.passedOver);
    }

    void restore(StateImage image) {
        members.clear();
        incarnations.clear();
        image.members().forEach(this::add);
        absent.clear();
        image.absent().forEach(peer -> absent.put(peer.name(), peer));
        replace(expelled, image.expelled());
        replace(retired, image.retired());
        replace(vacated, image.vacated());
        replace(sidelined, image.sidelined());
        replace(passedOver, image.passedOver());
        silent.clear();
    }

    boolean isMember(Peer peer) {
        return incarnations.contains(peer.incarnation());
    }

    void admit(Member member) {
        add(member);
        absent.remove(member.name());
        if (vacated.contains(member.name())) drain(member.name(), true);
    }

    void expel(Peer peer) {
        members.remove(peer.name());
        incarnations.remove(peer.incarnation());
        absent.put(peer.name(), peer);
        passedOver.remove(peer.name());
        expelled.add(peer.incarnation());
        if (expelled.size() > REMEMBERED_EXPULSIONS) expelled.removeFirst();
    }

    void drain(String node, boolean draining) {
        members.computeIfPresent(node, (_, m) -> new Member(m.peer(), m.weight(), m.domain(), draining));
    }

    void vacate(String node, boolean draining) {
        include(vacated, node, draining);
        drain(node, draining);
    }

    void sideline(String node, boolean aside) {
        include(sidelined, node, aside);
        passedOver.remove(node);
    }

    void passOver(String node, boolean wasSilent) {
        include(silent, node, wasSilent);
        sidelined.add(node);
        passedOver.add(node);
    }

    /** Whether that incarnation's old history still counts: it is passed over, or is about to get its places back. */
    boolean keepsHistory(Peer peer) {
        return isMember(peer) && (passedOver.contains(peer.name()) || !sidelined.contains(peer.name()));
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
