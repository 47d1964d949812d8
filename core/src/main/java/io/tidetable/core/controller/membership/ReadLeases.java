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
 * that renews its lease knows of all that came before. A version of the state has therefore spread <em>fully</em> once every node,
 * member or not, has confirmed it or has lost the read lease that it held then. How a node left makes no difference: a
 * firewall refuses connections just as the machine of a dead process does. See journal/commit-before-the-lease-ends.md.
 *
 * <p>A version has spread <em>nearly</em> once that holds for all nodes but one, and the vouches for that one have ended. Each of its
 * witnesses then knows the version, and vouches only for a node that knows it too. See journal/witnesses.md.
 */
public final class ReadLeases {
    /**
     * @param untilNanos for each node that has yet to confirm the version, until when it may contradict the version
     * @param nearly whether the last of those nodes is waited for only while it has a witness
     */
    private record Notice(long version, Map<Peer, Long> untilNanos, boolean nearly, Runnable then) {}

    private static final class Holder {
        long untilNanos;
        long confirmedVersion;

        /** When the last vouch for it ends, of those that their witnesses have listed. */
        long vouchedUntilNanos;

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
    private long nearlySpreadVersion;
    private long revealNanos;

    /**
     * Make it before this controller's first decision.
     *
     * @param spread runs when the {@link #spreadVersion} or the {@link #nearlySpreadVersion} has risen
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
        if (epoch != state.wholeEpoch()) reveals.committed(nearlySpreadVersion < notableVersion);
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
        Predicate<Holder> mayGiveRows = holder -> holder.confirmedVersion < holder.rowlessVersion;
        // The only node of a server has no witness.
        await(version, mayGiveRows, !context.ports().controlLog().hasOneNode(), () -> {
            reveals.spreadIn(context.now() - decidedNanos);
            if (version > nearlySpreadVersion) revealNanos = moment.settle();
            nearlySpreadVersion = Math.max(nearlySpreadVersion, version);
            spread.run();
        });
        await(version, mayGiveRows, false, () -> {
            spreadVersion = Math.max(spreadVersion, version);
            spread.run();
        });
    }

    /** Runs the task once every node, with rows or without, knows of the present routing version or holds no earlier read lease. */
    public void whenKnownToAll(Runnable then) {
        await(reroutedVersion, _ -> true, false, then);
    }

    private void await(long version, Predicate<Holder> concerned, boolean nearly, Runnable then) {
        Map<Peer, Long> until = new HashMap<>();
        holders.forEach((node, holder) -> {
            if (holder.confirmedVersion < version && concerned.test(holder)) until.put(node, holder.untilNanos);
        });
        notices.add(new Notice(version, until, nearly, then));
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
            holder.vouchedUntilNanos = context.now();
            return holder;
        });
    }

    void confirmed(Peer member, ToController.Follows follows) {
        if (follows.version() < firstVersion) return;
        holder(member).confirmedVersion = follows.version();
        for (ToController.Vouched vouched : follows.vouched()) {
            Holder asker = holders.get(vouched.node());
            if (asker != null)
                asker.vouchedUntilNanos = Math.max(asker.vouchedUntilNanos, context.now() + vouched.leftNanos());
        }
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

    /** Every other node has listed its vouches, or has lost the lease that bounded them. The nodes removed earlier may be many, and vouch for each other. */
    private void shortenForLastNode(Notice notice) {
        if (!notice.nearly || notice.untilNanos.size() != 1 || notice.untilNanos.containsKey(REMOVED_EARLIER)) return;
        notice.untilNanos.replaceAll((node, until) -> Math.min(until, holder(node).vouchedUntilNanos));
        notice.untilNanos.values().removeIf(until -> until <= context.now());
    }

    private void endNotices() {
        notices.forEach(this::shortenForLastNode);
        List<Notice> over =
                notices.stream().filter(notice -> notice.untilNanos.isEmpty()).toList();
        notices.removeIf(notice -> notice.untilNanos.isEmpty());
        over.forEach(notice -> notice.then.run());
    }

    /** No node gives rows as current by an earlier version of the state than this. */
    long spreadVersion() {
        return withLaterVersions(spreadVersion);
    }

    /** No node that has a witness does. */
    long nearlySpreadVersion() {
        return withLaterVersions(nearlySpreadVersion);
    }

    /** The versions since the last commit or routing version change nothing that a reader could see. */
    private long withLaterVersions(long version) {
        return version == notableVersion ? followedVersion : version;
    }

    /** Until this moment, pooled reads may get the epoch before that of the {@link #nearlySpreadVersion}. */
    long revealNanos() {
        return revealNanos;
    }

    /** Whether pools wait for the last commit to spread, which it is likely to do at any moment. */
    public boolean isAboutToReveal() {
        return nearlySpreadVersion < notableVersion && reveals.isJustAnnounced();
    }

    /** Whether no node that has a witness gives rows as current by an earlier routing version. */
    public boolean routingHasSpread() {
        return nearlySpreadVersion >= reroutedVersion;
    }
}
