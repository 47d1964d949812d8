package io.tidetable.core.controller;

import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.port.Peer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * P7: grants each member the right to take writes, for as long as a majority of the voters confirms this controller's lead.
 * A lease runs from a moment before any successor was elected, so a successor knows when all earlier leases have ended.
 *
 * <p>P4: a lease follows the decisions on the same link, so a node that renews it knows of all that came before. Once the
 * leases from before a decision no longer {@link Lease#vouches vouch}, every node knows of it or refuses to say what is current.
 */
final class Leases {
    /** @param untilNanos for each node that has yet to confirm the generation, until when its earlier leases vouch */
    private record Notice(long generation, Map<Peer, Long> untilNanos, Runnable then) {}

    private final LeaderContext context;
    private final Roster roster;
    private final Freshness freshness;
    private final Set<Peer> owed = new LinkedHashSet<>();
    private final Map<Peer, Long> vouchingUntilNanos = new HashMap<>();
    private final Map<Peer, Long> followedGeneration = new HashMap<>();
    private final List<Notice> notices = new ArrayList<>();

    /** Until when a node can vouch by a lease of an earlier controller. */
    private long inheritedUntilNanos;

    private long firstGeneration;

    Leases(LeaderContext context, Roster roster, Freshness freshness) {
        this.context = context;
        this.roster = roster;
        this.freshness = freshness;
    }

    /** Call once the control log has this controller's takeover. */
    void tookOver() {
        firstGeneration = context.state().generation();
        inheritedUntilNanos = Lease.vouchesUntil(context.now() + Lease.LENGTH.toNanos());
    }

    void follows(Peer member, long generation) {
        if (generation < firstGeneration) return;
        followedGeneration.merge(member, generation, Math::max);
        followedGeneration.keySet().removeIf(peer -> !context.state().isMember(peer));
        endNotices();
    }

    /**
     * Runs the task once each of the nodes has confirmed the present generation, or can vouch by no lease from before it. How
     * a node left makes no difference: a firewall refuses connections just as the machine of a dead process does.
     */
    void whenKnown(Collection<Peer> nodes, Runnable then) {
        Map<Peer, Long> until = new HashMap<>();
        for (Peer node : nodes)
            until.put(node, Math.max(inheritedUntilNanos, vouchingUntilNanos.getOrDefault(node, inheritedUntilNanos)));
        notices.add(new Notice(context.state().generation(), until, then));
        endNotices();
    }

    /** As {@link #whenKnown}, for the members and for those that were expelled with a lease. */
    void whenKnownToAll(Runnable then) {
        Set<Peer> nodes = new HashSet<>(vouchingUntilNanos.keySet());
        context.state().members().forEach(member -> nodes.add(member.peer()));
        if (context.now() < inheritedUntilNanos) nodes.addAll(context.state().absent());
        whenKnown(nodes, then);
    }

    /** Call many times a second too, since leases end with time alone. */
    void endNotices() {
        long now = context.now();
        vouchingUntilNanos.values().removeIf(until -> until <= now);
        for (Notice notice : notices)
            notice.untilNanos
                    .entrySet()
                    .removeIf(node -> node.getValue() <= now
                            || followedGeneration.getOrDefault(node.getKey(), 0L) >= notice.generation);
        List<Notice> over =
                notices.stream().filter(notice -> notice.untilNanos.isEmpty()).toList();
        notices.removeIf(notice -> notice.untilNanos.isEmpty());
        over.forEach(notice -> notice.then.run());
    }

    void renew(Peer member) {
        grant(member, leadConfirmedNanos());
    }

    /** The member's heartbeat is to be answered with the next message that goes to all. */
    void owe(Peer member) {
        owed.add(member);
    }

    void renewOwed() {
        if (owed.isEmpty()) return;
        long majority = leadConfirmedNanos();
        owed.stream().filter(context.state()::isMember).forEach(member -> grant(member, majority));
        owed.clear();
    }

    /** Call when the horizon has moved, since a lease carries it. */
    void renewAll() {
        owed.clear();
        long majority = leadConfirmedNanos();
        context.state().members().forEach(member -> grant(member.peer(), majority));
    }

    /** Times go onto the member's clock as if its last heartbeat had taken no time to arrive. That errs early, which is safe. */
    private void grant(Peer peer, long majorityNanos) {
        Roster.Heard heard = roster.latest(peer);
        // A member that has confirmed nothing to this controller may have missed decisions before its takeover.
        if (heard == null || !followedGeneration.containsKey(peer)) return;
        long toMemberClock = heard.heartbeat().sentNanos() - heard.nanos();
        long until = Math.min(heard.nanos(), majorityNanos) + Lease.LENGTH.toNanos();
        vouchingUntilNanos.merge(peer, Lease.vouchesUntil(until), Math::max);
        context.send(
                peer,
                new ToMember.Lease(
                        until + toMemberClock,
                        freshness.horizonEpoch(),
                        freshness.horizonNanos() + toMemberClock,
                        freshness.freshNanos() + toMemberClock,
                        freshness.allProducers()));
    }

    /** A controller that is cut off, or is deposed and does not know it, must not keep its side's leases alive. */
    private long leadConfirmedNanos() {
        long now = context.now();
        OptionalLong unconfirmed = context.ports().controlLog().unconfirmedNanos();
        return unconfirmed.isPresent() ? now - unconfirmed.getAsLong() : Lease.never(now);
    }
}
