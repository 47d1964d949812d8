package io.tidetable.core.controller;

import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.port.Peer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** P7: grants each member the right to take writes, for as long as the controller hears a majority of the voters. */
final class Leases {
    private final LeaderContext context;
    private final Roster roster;
    private final Freshness freshness;
    private final OwnPauses pauses;
    private final Map<String, Long> signOfLife = new HashMap<>();
    private final Set<Peer> owed = new LinkedHashSet<>();

    Leases(LeaderContext context, Roster roster, Freshness freshness, OwnPauses pauses) {
        this.context = context;
        this.roster = roster;
        this.freshness = freshness;
        this.pauses = pauses;
    }

    /** Call for each sign of life from a node, whether it is a member or not. */
    void alive(String node) {
        signOfLife.merge(node, pauses.earliestArrival(context.now()), Math::max);
    }

    void renew(Peer member) {
        grant(member, majorityHeardNanos());
    }

    /** The member's heartbeat is to be answered with the next message that goes to all. */
    void owe(Peer member) {
        owed.add(member);
    }

    void renewOwed() {
        if (owed.isEmpty()) return;
        long majority = majorityHeardNanos();
        owed.stream().filter(context.state()::isMember).forEach(member -> grant(member, majority));
        owed.clear();
    }

    /** Call when the horizon has moved, since a lease carries it. */
    void renewAll() {
        owed.clear();
        long majority = majorityHeardNanos();
        context.state().members().forEach(member -> grant(member.peer(), majority));
    }

    /** Times go onto the member's clock as if its last heartbeat had taken no time to arrive. That errs early, which is safe. */
    private void grant(Peer peer, long majorityNanos) {
        Roster.Heard heard = roster.latest(peer);
        if (heard == null) return;
        long toMemberClock = heard.heartbeat().sentNanos() - heard.nanos();
        long until = Math.min(heard.nanos(), majorityNanos) + Lease.LENGTH.toNanos();
        context.send(
                peer,
                new ToMember.Lease(
                        until + toMemberClock,
                        freshness.horizonEpoch(),
                        freshness.horizonNanos() + toMemberClock,
                        freshness.freshNanos() + toMemberClock));
    }

    /** A controller that is itself cut off must not keep its side's leases alive. */
    private long majorityHeardNanos() {
        long now = context.now();
        alive(context.self().name());
        long[] heard = context.ports().controlLog().voters().stream()
                .distinct()
                .mapToLong(name -> signOfLife.getOrDefault(name, Lease.never(now)))
                .sorted()
                .toArray();
        return heard.length < Planner.LEAST_NODES / 2 + 1 ? Lease.never(now) : heard[(heard.length - 1) / 2];
    }
}
