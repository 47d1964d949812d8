package io.tidetable.core.read;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Spread;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.FeedGate;
import io.tidetable.core.metadata.Layout;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.replica.Replica;
import io.tidetable.core.replica.Replicas;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Publishes committed epochs, and answers point reads from them on the caller's thread (R9, R10). */
public final class Reads {
    private static final byte[] NO_ROW = {};

    private record Freshness(long epoch, long untilNanos) {}

    private final Context context;
    private final ClusterState state;
    private final Lease lease;
    private final Replicas replicas;
    private final Waiters waiters;
    private List<Replica> serving = List.of();
    private View.@Nullable Served[] served;
    private View.@Nullable Served[] servedAtCommit = {};
    private long publishedEpoch = -1;
    private List<Replica> standing = List.of();
    private @Nullable Replica[] standbys;
    private final StandbyReads standbyReads;
    private final ColdReads coldReads;
    private HiddenTables hiddenTables;
    private volatile View view;

    /** Of the epoch before the newest, as it was last published. */
    private volatile Freshness previous = new Freshness(-1, 0);

    private volatile boolean servedPools;

    public Reads(Context context, Lease lease, Replicas replicas) {
        this.context = context;
        this.state = context.state();
        this.lease = lease;
        this.replicas = replicas;
        served = new View.Served[state.partitions()];
        standbys = new Replica[state.partitions()];
        waiters = new Waiters(context);
        standbyReads = new StandbyReads(context, this, waiters);
        coldReads = new ColdReads(context.workers());
        hiddenTables = new HiddenTables(state.job().catalog(), state.namedJobs().directory());
        view = current();
        replicas.onLevel(waiters::tryThoseOf);
    }

    /** R16: whether this node holds a read lease. Ask before taking the {@link #view}, which is then no older than the lease. Any thread. */
    public boolean holdsReadLease() {
        return lease.holdsReadLease();
    }

    public static Reply.Refused cutOff(long id) {
        return new Reply.Refused(id, Refusal.UNAVAILABLE, "this node is cut off, so it cannot tell what is current");
    }

    public View view() {
        return view;
    }

    /** R16: the view for pooled reads. It lacks the newest epoch for as long as no pool can have been shown that epoch. Any thread. */
    View forPools(View newest) {
        if (!servedPools) servedPools = true;
        View.Hiding hiding = newest.hiding();
        return hiding != null && context.now() < hiding.untilNanos() ? hiding.earlier() : newest;
    }

    /** The view that answers a read which needs that epoch at least. Any thread. */
    View viewFor(Request.Read read, long needed, View newest) {
        if (!read.options().pooled() || read.exact()) return newest;
        View pools = forPools(newest);
        return needed <= pools.newest().epoch() ? pools : newest;
    }

    /** Whether a pooled read has come since {@link #forgetPools}. */
    public boolean hasServedPools() {
        return servedPools;
    }

    public void forgetPools() {
        servedPools = false;
    }

    public int catalogVersion() {
        return view().catalog().version();
    }

    @SuppressWarnings("ReferenceEquality")
    public void publish() {
        if (serving != replicas.serving()) {
            serving = replicas.serving();
            served = new View.Served[state.partitions()];
            for (Replica replica : serving)
                served[replica.partition()] = new View.Served(replica.rows(), replica.readableFrom());
        }
        if (standing != replicas.standbys()) {
            standing = replicas.standbys();
            standbys = new Replica[state.partitions()];
            for (Replica replica : standing) standbys[replica.partition()] = replica;
        }
        context.ports().engine().learn(state.outputClock());
        hiddenTables =
                hiddenTables.updated(state.job().catalog(), state.namedJobs().directory());
        View next = current();
        if (next.newest().epoch() != view.newest().epoch())
            previous = new Freshness(view.newest().epoch(), view.freshUntilNanos());
        view = next;
        waiters.tryAll();
    }

    private View current() {
        Layout layout = state.layout();
        var newest = new View(
                state.cluster(),
                state.job().catalog(),
                hiddenTables,
                state.readable(context.tuning()),
                served,
                standbys,
                layout.routing().nodeOfPartition(),
                layout.owners().indexOf(context.self()),
                freshUntilNanos(),
                state.job().spec().restoring().isPresent(),
                null);
        OptionalLong hiddenUntil = lease.spread().hiddenUntilNanos();
        if (newest.newest().epoch() != publishedEpoch) servedAtCommit = served;
        publishedEpoch = newest.newest().epoch();
        return hiddenUntil.isPresent() && context.now() < hiddenUntil.getAsLong()
                ? newest.hidingNewestUntil(hiddenUntil.getAsLong(), servedSinceCommit())
                : newest;
    }

    @SuppressWarnings("ReferenceEquality")
    private View.@Nullable Served[] servedSinceCommit() {
        if (served == servedAtCommit) return served;
        View.@Nullable Served[] both = served.clone();
        for (int partition = 0; partition < both.length; partition++)
            if (servedAtCommit[partition] == null) both[partition] = null;
        return both;
    }

    /** R16: however long the interval is, epochs spread without a node that has lost its read lease or has no rows to give. */
    private long freshUntilNanos() {
        Member self = state.member(context.self().name());
        boolean loading =
                FeedGate.of(state).isClosed() || state.job().spec().restoring().isPresent();
        if (self == null || !state.givesRows(self) || loading) return Lease.never(context.now());
        return Math.min(lease.freshUntilNanos(), lease.readLeaseUntilNanos());
    }

    Spread spread() {
        return lease.spread();
    }

    public long oldestReadable() {
        return view.readable().getFirst().epoch();
    }

    /** Whether this node serves all that it owns. Any thread. */
    public boolean complete() {
        View now = view;
        return IntStream.range(0, now.served().length)
                .allMatch(p -> now.ownerOf()[p] >= 0 && (now.ownerOf()[p] != now.self() || now.served()[p] != null));
    }

    /** Any thread. */
    public void read(Request.Read request, Caller caller) {
        read(request, caller, false);
    }

    /** As the owner, or else as a standby. Any thread. */
    public void readAnyCopy(Request.Read request, Caller caller) {
        read(request, caller, true);
    }

    private void read(Request.Read request, Caller caller, boolean anyCopy) {
        caller.whenRoom(() -> readNow(request, caller, anyCopy));
    }

    private void readNow(Request.Read request, Caller caller, boolean anyCopy) {
        View seen = view;
        int partition = Partitioning.of(request.table(), request.key(), seen.served().length);
        View.Served rows = seen.served()[partition];
        if (rows == null) {
            // A standby that is taking over can be read while it still takes back the aborted epoch.
            if (anyCopy || seen.ownerOf()[partition] == seen.self())
                standbyReads.read(seen, partition, request, caller);
            else caller.reply(seen.unserved(request.id(), partition));
            return;
        }
        long needed = request.exact() ? request.epoch() : Math.max(request.epoch(), rows.from());
        if (needed > seen.newest().epoch()) {
            context.host()
                    .execute(() -> whenAt(
                            needed, request.waitMillis(), request, caller, () -> read(request, caller, anyCopy)));
            return;
        }
        answer(viewFor(request, needed, seen), rows, request, caller);
    }

    /** Call once the view has reached the epoch that the read needs. */
    void answer(View seen, View.Served rows, Request.Read request, Caller caller) {
        long needed = request.epoch();
        CommittedEpoch epoch = request.exact() ? seen.find(needed).orElse(null) : seen.newest();
        if (epoch == null || epoch.epoch() < rows.from()) {
            caller.reply(gone(request.id(), needed));
            return;
        }
        try {
            answer(seen, rows.rows(), epoch, request, caller, false);
        } catch (Rows.ColdException cold) {
            coldReads.add(
                    request.id(), cold.rowBytes, caller, () -> answer(seen, rows.rows(), epoch, request, caller, true));
        }
    }

    private void answer(
            View seen, Rows rows, CommittedEpoch epoch, Request.Read request, Caller caller, boolean fetches) {
        try {
            byte[] row = fetches
                    ? rows.fetch(request.table(), request.key(), epoch.epoch(), epoch.timeMillis())
                    : rows.read(request.table(), request.key(), epoch.epoch(), epoch.timeMillis());
            caller.reply(new Reply.Row(
                    request.id(),
                    epoch.epoch(),
                    stale(seen, epoch) || epoch.isUnfinished(request.table()),
                    seen.catalog().version(),
                    row != null,
                    row == null ? NO_ROW : seen.project(request, row)));
        } catch (Rows.GoneException overtaken) {
            // This thread was held up while the epoch was freed or the partition left.
            caller.reply(
                    request.exact()
                            ? gone(request.id(), request.epoch())
                            : new Reply.Refused(request.id(), Refusal.UNAVAILABLE, "the partition has moved on"));
        }
    }

    /** The epoch before the newest is not stale for that alone: a read of several keys asks for the epoch that another node has just given as its newest. */
    public boolean stale(View seen, CommittedEpoch epoch) {
        int behind = seen.readable().size() - 1 - seen.readable().lastIndexOf(epoch);
        return behind > 1 || context.now() > seen.freshUntilNanos();
    }

    /** As {@link #stale}, for an epoch that no other node need have judged as its newest. Any thread. */
    public boolean staleByItself(long epoch) {
        View seen = view;
        if (epoch == seen.newest().epoch()) return context.now() > seen.freshUntilNanos();
        Freshness before = previous;
        return epoch != before.epoch || context.now() > before.untilNanos;
    }

    public static Reply.Refused gone(long id, long epoch) {
        return new Reply.Refused(id, Refusal.EPOCH_GONE, "epoch " + epoch + " is not readable on this node");
    }

    /** Whatever was acknowledged before now had reached the cluster, so it is in the first epoch whose closed timestamp is later. */
    public void sync(Request.Sync request, Caller caller) {
        long asked = context.now();
        await(
                request,
                caller,
                request.waitMillis(),
                () -> lease.closedTimestampNanos() > asked,
                () -> caller.reply(new Reply.AtEpoch(request.id(), state.wholeEpoch())));
    }

    /** R10: a node that is behind waits, then refuses. */
    public void whenAt(long epoch, int waitMillis, Request request, Caller caller, Runnable then) {
        await(request, caller, waitMillis, () -> view.newest().epoch() >= epoch, then);
    }

    /** Runs the task once the condition holds, which is tried whenever a view is published. After that wait it refuses. */
    public void await(Request request, Caller caller, int waitMillis, BooleanSupplier ready, Runnable then) {
        waiters.await(Waiters.NO_STANDBY, request, caller, waitMillis, ready, then);
    }
}
