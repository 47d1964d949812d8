package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.VoterCandidates;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The part of {@link ClusterState} that says who is a member, who was, and who is to be given no work. */
public final class Nodes {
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

    /** The incarnations that are stopping or have stopped as planned, for as long as repairs wait for their nodes. */
    final Set<Peer> restarting = new LinkedHashSet<>();

    /** Whether the member is to be given partitions. */
    public boolean fit(Member member) {
        return !member.draining() && !fenced.contains(member.name());
    }

    /** Whether the member is handing over because its process is about to stop, and not for an operator's drain. */
    public boolean stopping(String node) {
        Member member = members.get(node);
        return member != null && member.draining() && !decommissioned.contains(node);
    }

    /** Whether the member turns producers away because it is being drained. Its end then costs no input a resend. */
    public boolean leaving(String node) {
        Member member = members.get(node);
        return member != null
                && member.draining()
                && (stopping(node) || fitMembers().size() >= ReplicaSet.SIZE);
    }

    /** How many other members are not draining. */
    public long stayingWithout(String node) {
        return members.values().stream()
                .filter(member -> !member.draining() && !member.name().equals(node))
                .count();
    }

    /**
     * The members that may be the control log's voters. One that an operator drains is among them only to make up the five voters.
     * So is one that stops and may not return.
     */
    public List<VoterCandidates.Candidate> voterCandidates() {
        return voterCandidates("");
    }

    /** @param controller keeps its vote through a handover until it has passed the lead on between two epochs */
    public List<VoterCandidates.Candidate> voterCandidates(String controller) {
        List<Member> lasting = members.values().stream()
                .filter(member -> !member.draining()
                        || restarts(member.peer())
                        || (stopping(controller) && member.name().equals(controller)))
                .toList();
        Collection<Member> eligible = lasting.size() >= ControlLog.VOTERS ? lasting : members.values();
        long staying =
                eligible.stream().filter(member -> !decommissioned(member)).count();
        return eligible.stream()
                .sorted(Comparator.comparing(this::decommissioned))
                .limit(Math.max(ControlLog.VOTERS, staying))
                .map(member -> new VoterCandidates.Candidate(
                        member.name(), member.peer().address(), member.domain()))
                .toList();
    }

    /** The members that a new job can start on. */
    public List<Peer> founders() {
        return members.values().stream()
                .filter(member -> !member.draining() && !fencedForSilence(member.name()))
                .map(Member::peer)
                .toList();
    }

    /** Whether an operator has drained the member. */
    public boolean decommissioned(Member member) {
        return decommissioned.contains(member.name());
    }

    public List<Member> fitMembers() {
        return members.values().stream().filter(this::fit).toList();
    }

    /** The fenced nodes. They are kept by name, so a node that restarts stays fenced. */
    public Set<String> fenced() {
        return fenced;
    }

    /** Whether the node is fenced, and enough others are fit to do without it. */
    public boolean spares(String node) {
        return fenced.contains(node) && fitMembers().size() >= ReplicaSet.SIZE;
    }

    /** Whether the member is fenced, and still counts as a copy of the history that it held then. */
    public boolean fencedWithHistory(String node) {
        return fencedWithHistory.contains(node);
    }

    /** Whether the member is known to have been fenced for silence, so that its own clock told it to doubt its place. */
    public boolean fencedForSilence(String node) {
        return fencedWithHistory(node) && silent.contains(node);
    }

    /** The removed incarnations whose nodes are expected back with their disks, or are back and catching up. */
    public Set<Peer> awaited() {
        return awaited;
    }

    /** Whether that incarnation is stopping or has stopped as planned, so that its disk spares its partitions a repair. */
    public boolean restarts(Peer peer) {
        return restarting.contains(peer) && (isMember(peer) || awaited.contains(peer));
    }

    /** The incarnations of which {@link #restarts} holds. */
    public List<Peer> restarting() {
        return restarting.stream().filter(this::restarts).toList();
    }

    /** Whether some node is stopping or has stopped as planned, and has not come back yet. */
    public boolean awaitsRestart() {
        return restarting().stream().anyMatch(peer -> isMember(peer) || !members.containsKey(peer.name()));
    }

    /** The nodes that share the fetching of outside input, sorted. */
    public List<String> fetchers() {
        return members.values().stream()
                .filter(member -> !member.draining() && !spares(member.name()))
                .map(Member::name)
                .sorted()
                .toList();
    }

    /** The {@link #fetchers}, and the nodes that may become fetchers again without an operator's help. It is sorted. */
    public List<String> roster() {
        return Stream.concat(
                        members.keySet().stream(), absent.keySet().stream().filter(node -> !retired.contains(node)))
                .filter(node -> !decommissioned.contains(node))
                .sorted()
                .toList();
    }

    /** Whether a node of that name has ever been a member. */
    public boolean knows(String node) {
        return members.containsKey(node) || absent.containsKey(node);
    }

    /** The last incarnation of each node that was a member and is not now. */
    public Collection<Peer> absent() {
        return absent.values();
    }

    /** The incarnation that was removed last, or 0. */
    public long lastRemoved() {
        return removed.isEmpty() ? 0 : removed.getLast();
    }

    public boolean wasRemoved(Peer peer) {
        return removed.contains(peer.incarnation());
    }

    void copy(Nodes other) {
        other.members.values().forEach(this::add);
        absent.putAll(other.absent);
        removed.addAll(other.removed);
        retired.addAll(other.retired);
        decommissioned.addAll(other.decommissioned);
        fenced.addAll(other.fenced);
        fencedWithHistory.addAll(other.fencedWithHistory);
        awaited.addAll(other.awaited);
        restarting.addAll(other.restarting);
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
        replace(restarting, image.restarting());
        silent.clear();
    }

    boolean drains(String node) {
        Member member = members.get(node);
        return member != null && member.draining();
    }

    boolean isMember(Peer peer) {
        return incarnations.contains(peer.incarnation());
    }

    void admit(Member member) {
        add(member);
        absent.remove(member.name());
        restarting.removeIf(peer -> !restarts(peer));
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
        members.computeIfPresent(node, (_, m) -> new Member(m.peer(), m.weight(), m.domain(), draining, m.build()));
    }

    void restart(Peer peer, boolean expected) {
        if (!expected) restarting.remove(peer);
        else if (isMember(peer)) {
            drain(peer.name(), true);
            if (!decommissioned.contains(peer.name())) restarting.add(peer);
        }
    }

    void decommission(String node, boolean draining) {
        restarting.removeIf(peer -> peer.name().equals(node));
        include(decommissioned, node, draining);
        drain(node, draining);
    }

    void fence(String node, boolean aside) {
        include(fenced, node, aside);
        if (aside) restarting.removeIf(peer -> peer.name().equals(node));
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
