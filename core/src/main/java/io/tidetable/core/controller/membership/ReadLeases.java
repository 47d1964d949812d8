package io.tidetable.core.controller.membership;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * R16: works out which decisions no node can contradict any more. A lease follows the decisions on the same link, so a node
 * that renews its lease knows of all that came before. A version of the state has therefore <em>spread</em> once every node,
 * member or not, has confirmed it or has lost the read lease that it held then. How a node left makes no difference: a
 * firewall refuses connections just as the machine of a dead process does. See journal/commit-before-the-lease-ends.md.
 */
public final class ReadLeases {
    /** @param untilNanos for each node that has yet to confirm the version, when its earlier read leases end */
    private record Notice(long version, Map<Peer, Long> untilNanos, Runnable then) {}

    private static final class Holder {
        long untilNanos;
        long confirmedVersion;

        /** The version since which it has no rows to give. Once it knows that, it can contradict no epoch and no update. */
        long rowlessVersion = Long.MAX_VALUE;
    }

    /** Stands for all incarnations that earlier controllers have removed, since the state does not name them all. */
    private static final Peer REMOVED_EARLIER = new Peer("", 0, "");

    private final LeaderContext context;
    private final ClusterState state;
    private final RevealTimes reveals;
    private final Runnable spread;
    private final Map<Peer, Holder> holders = new LinkedHashMap<>();
    private final List<Notice> notices = new ArrayList<>();

    private long firstVersion;
    private long routingVersion;
    private long reroutedVersion;
    private long epoch;
    private long followedVersion;
    private long notableVersion;
    private long spreadVersion;
    private long revealNanos;

    /**
     * Make it before this controller's first decision.
     *
     * @param spread runs when the {@link #spreadVersion} has risen
     */
    ReadLeases(LeaderContext context, RevealTimes reveals, Runnable spread) {
        this.context = context;
        this.state = context.state();
        this.reveals = reveals;
        this.spread = spread;
        // Each lease of an earlier controller runs from a moment before this one was elected.
        long leaseEndNanos = context.now() + Lease.LENGTH.toNanos();
        if (state.cluster() != 0) granted(REMOVED_EARLIER, leaseEndNanos);
        state.members().forEach(member -> granted(member.peer(), leaseEndNanos));
    }

    /** Call after each decision, before it is sent to the members. If it is a commit, they learn when its epoch will be revealed. */
    public void announceReveal() {
        if (epoch != state.wholeEpoch()) reveals.committed(spreadVersion < notableVersion);
    }

    /** Call after each decision, once it has been sent to the members. They confirm each commit and each routing version. */
    public void follow() {
        if (firstVersion == 0) firstVersion = state.version();
        followedVersion = state.version();
        for (Member member : state.members()) {
            Holder holder = holder(member.peer());
            holder.rowlessVersion =
                    state.givesRows(member) ? Long.MAX_VALUE : Math.min(holder.rowlessVersion, state.version());
        }
        if (routingVersion != state.routingVersion()) reroutedVersion = state.version();
        else if (epoch == state.wholeEpoch()) return;
        routingVersion = state.routingVersion();
        epoch = state.wholeEpoch();
        long version = state.version();
        notableVersion = version;
        long decidedNanos = context.now();
        RevealTimes.Moment moment = reveals.newest();
        await(version, holder -> holder.confirmedVersion < holder.rowlessVersion, () -> {
            reveals.spreadIn(context.now() - decidedNanos);
            if (version > spreadVersion) revealNanos = moment.settle();
            spreadVersion = Math.max(spreadVersion, version);
            spread.run();
        });
    }

    /** Runs the task once every node, with rows or without, knows of the present routing version or holds no earlier read lease. */
    public void whenKnownToAll(Runnable then) {
        await(reroutedVersion, _ -> true, then);
    }

    private void await(long version, Predicate<Holder> concerned, Runnable then) {
        Map<Peer, Long> until = new HashMap<>();
        holders.forEach((node, holder) -> {
            if (holder.confirmedVersion < version && concerned.test(holder)) until.put(node, holder.untilNanos);
        });
        notices.add(new Notice(version, until, then));
        poll();
    }

    void granted(Peer node, long leaseEndNanos) {
        Holder holder = holder(node);
        holder.untilNanos = Math.max(holder.untilNanos, Lease.readLeaseUntil(leaseEndNanos));
    }

    private Holder holder(Peer node) {
        return holders.computeIfAbsent(node, _ -> {
            var holder = new Holder();
            holder.untilNanos = context.now();
            return holder;
        });
    }

    void confirmed(Peer member, ToController.Follows follows) {
        if (follows.version() < firstVersion) return;
        holder(member).confirmedVersion = follows.version();
        for (Notice notice : notices) if (notice.version <= follows.version()) notice.untilNanos.remove(member);
        if (follows.removalsSpread() && holders.remove(REMOVED_EARLIER) != null)
            notices.forEach(notice -> notice.untilNanos.remove(REMOVED_EARLIER));
        endNotices();
    }

    /** A member that has confirmed nothing to this controller may have missed decisions before its takeover. */
    boolean hasConfirmed(Peer member) {
        return holder(member).confirmedVersion > 0;
    }

    /** Call many times a second, since leases end with time alone. */
    public void poll() {
        long now = context.now();
        holders.entrySet().removeIf(held -> held.getValue().untilNanos <= now && !state.isMember(held.getKey()));
        for (Notice notice : notices) notice.untilNanos.values().removeIf(until -> until <= now);
        endNotices();
    }

    private void endNotices() {
        List<Notice> over =
                notices.stream().filter(notice -> notice.untilNanos.isEmpty()).toList();
        notices.removeIf(notice -> notice.untilNanos.isEmpty());
        over.forEach(notice -> notice.then.run());
    }

    /** No node gives rows as current by an earlier version of the state than this. */
    long spreadVersion() {
        // The versions since the last commit or routing version change nothing that a reader could see.
        return spreadVersion == notableVersion ? followedVersion : spreadVersion;
    }

    /** Until this moment, pooled reads may get the epoch before that of the {@link #spreadVersion}. */
    long revealNanos() {
        return revealNanos;
    }

    /** Whether no node gives rows as current by an earlier routing version. */
    public boolean routingHasSpread() {
        return spreadVersion >= reroutedVersion;
    }
}
