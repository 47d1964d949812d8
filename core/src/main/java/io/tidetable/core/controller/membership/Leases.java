package io.tidetable.core.controller.membership;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.health.HeartbeatTracker;
import io.tidetable.core.controller.input.Freshness;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.spi.cluster.Peer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * P7: grants each member the right to take writes, for as long as a majority of the voters confirms this controller's lead.
 * A lease runs from a moment before any successor was elected, so a successor knows when all earlier leases have ended.
 */
public final class Leases {

    private final LeaderContext context;
    private final HeartbeatTracker tracker;
    private final Freshness freshness;
    private final Set<Peer> owed = new LinkedHashSet<>();
    private final RevealTimes reveals;
    private final ReadLeases reads;

    private final Waiters fully = new Waiters();
    private final Waiters nearly = new Waiters();

    /** The members at which somebody waits for a version to reach one of the two marks. */
    private final class Waiters {
        private final Map<Peer, Long> awaited = new LinkedHashMap<>();
        private long announcedVersion;

        /** @param version 0 if nobody waits */
        void add(Peer member, long version, long reachedVersion) {
            if (version > reachedVersion) awaited.put(member, version);
            else if (version > 0) renew(member);
        }

        /** Each of them is told, since it may wait for earlier versions too. */
        void announce(long reachedVersion) {
            if (reachedVersion <= announcedVersion) return;
            announcedVersion = reachedVersion;
            long majority = leadConfirmedNanos();
            awaited.keySet().forEach(member -> grant(member, majority));
            awaited.values().removeIf(version -> version <= reachedVersion);
        }
    }

    public Leases(LeaderContext context, HeartbeatTracker tracker, Freshness freshness) {
        this.context = context;
        this.tracker = tracker;
        this.freshness = freshness;
        reveals = new RevealTimes(context, freshness);
        reads = new ReadLeases(context, reveals, this::announce);
    }

    public ReadLeases reads() {
        return reads;
    }

    public void poolsRead() {
        reveals.poolsRead();
    }

    public void follows(Peer member, ToController.Follows follows) {
        reads.confirmed(member, follows);
        fully.add(member, follows.awaitedVersion(), reads.spreadVersion());
        nearly.add(member, follows.nearlyAwaitedVersion(), reads.nearlySpreadVersion());
    }

    private void announce() {
        fully.announce(reads.spreadVersion());
        nearly.announce(reads.nearlySpreadVersion());
    }

    /** False only for a member that this controller has admitted, and has not heard yet. */
    public boolean mayHaveHeldOne(Peer member) {
        return tracker.inDoubt(member) || tracker.latest(member) != null;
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
        if (heard == null || !reads.hasConfirmed(peer) || !context.state().isMember(peer)) return;
        long toMemberClock = heard.heartbeat().sentNanos() - heard.nanos();
        long until = Math.min(heard.nanos(), majorityNanos) + Lease.LENGTH.toNanos();
        reads.granted(peer, until);
        context.send(
                peer,
                new ToMember.Lease(
                        until + toMemberClock,
                        freshness.closedTimestampEpoch(),
                        freshness.closedTimestampNanos() + toMemberClock,
                        freshness.freshNanos() + toMemberClock,
                        freshness.directoryVersion(),
                        reads.spreadVersion(),
                        reads.nearlySpreadVersion(),
                        reads.revealNanos(),
                        new ToMember.ClockReading(context.now(), toMemberClock)));
    }

    /** A controller that is cut off, or is deposed and does not know it, must not keep its side's leases alive. */
    private long leadConfirmedNanos() {
        long now = context.now();
        OptionalLong unconfirmed = context.ports().controlLog().unconfirmedNanos();
        return unconfirmed.isPresent() ? now - unconfirmed.getAsLong() : Lease.never(now);
    }
}
