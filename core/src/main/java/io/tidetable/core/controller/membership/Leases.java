package io.tidetable.core.controller.membership;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.health.HeartbeatTracker;
import io.tidetable.core.controller.input.Freshness;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.spi.cluster.Peer;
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
 * leases from before a decision no longer {@link Lease#holdsReadLease cover reads}, every node knows of it or refuses to say what is current.
 */
public final class Leases {
    /** @param untilNanos for each node that has yet to confirm the routing version, when its earlier read leases end */
    private record Notice(long routingVersion, Map<Peer, Long> untilNanos, Runnable then) {}

    private final LeaderContext context;
    private final HeartbeatTracker tracker;
    private final Freshness freshness;
    private final Set<Peer> owed = new LinkedHashSet<>();
    private final Map<Peer, Long> readLeaseUntilNanos = new HashMap<>();
    private final Map<Peer, Long> followedRoutingVersion = new HashMap<>();
    private final List<Notice> notices = new ArrayList<>();

    /** Until when a node can answer reads by a lease of an earlier controller. */
    private long inheritedUntilNanos;

    private long firstRoutingVersion;

    public Leases(LeaderContext context, HeartbeatTracker tracker, Freshness freshness) {
        this.context = context;
        this.tracker = tracker;
        this.freshness = freshness;
    }

    /** Call once the control log has this controller's takeover. */
    public void tookOver() {
        firstRoutingVersion = context.state().routingVersion();
        inheritedUntilNanos = Lease.readLeaseUntil(context.now() + Lease.LENGTH.toNanos());
    }

    public void follows(Peer member, long routingVersion) {
        if (routingVersion < firstRoutingVersion) return;
        followedRoutingVersion.merge(member, routingVersion, Math::max);
        followedRoutingVersion.keySet().removeIf(peer -> !context.state().isMember(peer));
        endNotices();
    }

    /**
     * Runs the task once each of the nodes has confirmed the present routing version, or holds no read lease from before it. How
     * a node left makes no difference: a firewall refuses connections just as the machine of a dead process does.
     */
    void whenKnown(Collection<Peer> nodes, Runnable then) {
        Map<Peer, Long> until = new HashMap<>();
        for (Peer node : nodes)
            until.put(node, Math.max(inheritedUntilNanos, readLeaseUntilNanos.getOrDefault(node, inheritedUntilNanos)));
        notices.add(new Notice(context.state().routingVersion(), until, then));
        endNotices();
    }

    /** As {@link #whenKnown}, for the members and for those that were removed with a lease. */
    public void whenKnownToAll(Runnable then) {
        Set<Peer> nodes = new HashSet<>(readLeaseUntilNanos.keySet());
        context.state().members().forEach(member -> nodes.add(member.peer()));
        if (context.now() < inheritedUntilNanos) nodes.addAll(context.state().absent());
        whenKnown(nodes, then);
    }

    /** Call many times a second too, since leases end with time alone. */
    public void endNotices() {
        long now = context.now();
        readLeaseUntilNanos.values().removeIf(until -> until <= now);
        for (Notice notice : notices)
            notice.untilNanos
                    .entrySet()
                    .removeIf(node -> node.getValue() <= now
                            || followedRoutingVersion.getOrDefault(node.getKey(), 0L) >= notice.routingVersion);
        List<Notice> over =
                notices.stream().filter(notice -> notice.untilNanos.isEmpty()).toList();
        notices.removeIf(notice -> notice.untilNanos.isEmpty());
        over.forEach(notice -> notice.then.run());
    }

    public void renew(Peer member) {
        grant(member, leadConfirmedNanos());
    }

    /** The member's heartbeat is to be answered with the next message that goes to all. */
    public void owe(Peer member) {
        owed.add(member);
    }

    public void renewOwed() {
        if (owed.isEmpty()) return;
        long majority = leadConfirmedNanos();
        owed.stream().filter(context.state()::isMember).forEach(member -> grant(member, majority));
        owed.clear();
    }

    /** Call when the closed timestamp has moved, since a lease carries it. */
    public void renewAll() {
        owed.clear();
        long majority = leadConfirmedNanos();
        context.state().members().forEach(member -> grant(member.peer(), majority));
    }

    /** Times go onto the member's clock as if its last heartbeat had taken no time to arrive. That errs early, which is safe. */
    private void grant(Peer peer, long majorityNanos) {
        HeartbeatTracker.Heard heard = tracker.latest(peer);
        // A member that has confirmed nothing to this controller may have missed decisions before its takeover.
        if (heard == null || !followedRoutingVersion.containsKey(peer)) return;
        long toMemberClock = heard.heartbeat().sentNanos() - heard.nanos();
        long until = Math.min(heard.nanos(), majorityNanos) + Lease.LENGTH.toNanos();
        readLeaseUntilNanos.merge(peer, Lease.readLeaseUntil(until), Math::max);
        context.send(
                peer,
                new ToMember.Lease(
                        until + toMemberClock,
                        freshness.closedTimestampEpoch(),
                        freshness.closedTimestampNanos() + toMemberClock,
                        freshness.freshNanos() + toMemberClock,
                        freshness.directoryVersion()));
    }

    /** A controller that is cut off, or is deposed and does not know it, must not keep its side's leases alive. */
    private long leadConfirmedNanos() {
        long now = context.now();
        OptionalLong unconfirmed = context.ports().controlLog().unconfirmedNanos();
        return unconfirmed.isPresent() ? now - unconfirmed.getAsLong() : Lease.never(now);
    }
}
