package io.tidetable.core.member;

import io.tidetable.core.message.ToMember;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.Limits;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** What the controller has promised this node, on this node's clock. */
public final class Lease {
    public static final Duration LENGTH = Duration.ofSeconds(1);

    private final Context context;
    private final Witnesses witnesses;
    private final Vouches vouches;
    private final Spread spread;
    private final boolean alone;
    private volatile long untilNanos;
    private long closedTimestampNanos;
    private long freshNanos;
    private long directoryVersion;
    private OptionalLong renewedNanos = OptionalLong.empty();

    public Lease(Context context) {
        this.context = context;
        witnesses = new Witnesses(context);
        vouches = new Vouches(context);
        spread = new Spread(context, witnesses, vouches);
        alone = context.ports().controlLog().hasOneNode();
        untilNanos = context.now();
        closedTimestampNanos = never(context.now());
        freshNanos = closedTimestampNanos;
    }

    /** A closed timestamp that is older than any input. */
    public static long never(long now) {
        return now - TimeUnit.DAYS.toNanos(1);
    }

    public void renew(Peer controller, ToMember.Lease lease) {
        renewedNanos = OptionalLong.of(listenedNanos());
        untilNanos = Math.max(untilNanos, lease.untilNanos());
        directoryVersion = Math.max(directoryVersion, lease.directoryVersion());
        spread.renewed(controller, lease);
        witnesses.askAllIfLapsed();
        if (lease.epoch() > context.state().committed()) return;
        closedTimestampNanos = Math.max(closedTimestampNanos, lease.closedTimestampNanos());
        freshNanos = Math.max(freshNanos, lease.freshNanos());
    }

    /** P6: the epoch that is the newest now stands in for the next only while it is fresh. */
    public void announced(Peer controller, ToMember.Reveal reveal) {
        spread.announced(controller, reveal, freshUntilNanos());
    }

    public Spread spread() {
        return spread;
    }

    public Witnesses witnesses() {
        return witnesses;
    }

    public void vouchFor(Peer asker, ToMember.AskToVouch request) {
        vouches.give(asker, request, spread.notableVersion(), readLeaseUntilNanos());
    }

    /** P7: writes need it. Any thread. */
    public boolean held() {
        return context.now() < untilNanos;
    }

    /** R16: whether this node knows every decision that has spread fully. It is only the first part of a lease, since a deploy may have to wait it out. Any thread. */
    public boolean holdsReadLease() {
        return context.now() < readLeaseUntilNanos();
    }

    /**
     * P4: whether this node also knows every decision that has spread nearly, so that nothing can have been acknowledged or revealed
     * behind its back. Ask before taking a view of the rows. Any thread.
     */
    public boolean isWitnessed() {
        long now = context.now();
        return now < readLeaseUntilNanos() && (alone || now < witnesses.untilNanos());
    }

    /** For how long this node has had no lease, or zero. Any thread. */
    public Duration lapse() {
        return Duration.ofNanos(Math.max(0, context.now() - untilNanos));
    }

    public long readLeaseUntilNanos() {
        return readLeaseUntil(untilNanos);
    }

    /** When a node loses its read lease, if its lease ends at that time. */
    public static long readLeaseUntil(long leaseEndNanos) {
        return leaseEndNanos - LENGTH.toNanos() + TimeUnit.MILLISECONDS.toNanos(Limits.READ_LEASE_MILLIS);
    }

    /** For how long no controller has renewed it, or 0 if none ever has. The next controller holds that against the last. */
    public long unrenewedNanos() {
        return listenedNanos() - renewedNanos.orElse(listenedNanos());
    }

    /** This node's own pauses say nothing of the controller. */
    private long listenedNanos() {
        return context.now() - context.host().delayedNanos();
    }

    /** Kept for the next controller, which tells by it whether its copy of the senders' directory is complete. */
    public long directoryVersion() {
        return directoryVersion;
    }

    /** All input that reached the cluster before this moment is in the committed epoch. */
    public long closedTimestampNanos() {
        return closedTimestampNanos;
    }

    /** R11: the committed epoch holds all that was sent before this. Only staleness uses it, so that nothing waits for a producer. */
    public long freshNanos() {
        return freshNanos;
    }

    /**
     * R11: when reads of the committed epoch turn stale. That is a twentieth of an interval early, for input that nobody
     * could speak for while it was on its way: an update, or the batch of a sender without progress reports.
     */
    public long freshUntilNanos() {
        return freshUntil(freshNanos, context.state().intervalNanos());
    }

    /** The same, for an epoch that holds all that was sent before that moment. */
    public static long freshUntil(long freshNanos, long intervalNanos) {
        return freshNanos + 2 * intervalNanos - intervalNanos / 20;
    }
}
