package io.tidetable.client.internal.read;

import io.tidetable.client.HomeNode;
import io.tidetable.client.ReadResult;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.client.Selection;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.Links;
import io.tidetable.client.internal.net.ReadHedges;
import io.tidetable.client.internal.net.RowCall;
import io.tidetable.client.internal.net.SideRequest;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads one row at an epoch or later, or at exactly that epoch. If the owner is late or gone, the standby is asked too. */
public class ReadCall extends RowCall<ReadResult> implements ReadHedges.Overdue {
    /** A node that is behind for longer may be cut off, and is better left for a look at the map. */
    private static final int WAIT_INTERVALS = 3;

    /** Where the first try goes. */
    enum FirstTry {
        /** To a borrowed copy if the row is hot, and else to its owner. */
        BY_HEAT,
        OWNER,
        COPY,
        /** The owner has been asked already, and is late. */
        STANDBY
    }

    private final @Nullable List<String> fields;
    private final long epoch;
    private final boolean exact;
    private final ReadOptions options;
    private @Nullable Topology lookedUpIn;
    private @Nullable Schema lookedUp;
    private FirstTry first = FirstTry.BY_HEAT;
    private int table;
    private long waitNanos;
    private boolean expectsWait;
    private boolean ofCopy;
    private int partition = -1;
    private String owner = "";
    private long routedNanos;

    /** Whether the standby has been asked since the owner last failed, and whether its answer is still to come. */
    private boolean hedged;

    private boolean awaitsStandby;

    /** @param fields null for all of them */
    public ReadCall(
            Dispatcher dispatcher,
            RowKey row,
            @Nullable List<String> fields,
            long epoch,
            boolean exact,
            ReadOptions options) {
        super(dispatcher, row);
        this.fields = fields;
        this.options = options;
        this.epoch = epoch;
        this.exact = exact;
    }

    final ReadCall startingAt(FirstTry where) {
        first = where;
        return this;
    }

    /** Only the owner knows of updates that have not committed. */
    static boolean mayBorrow(boolean exact, ReadOptions options) {
        return !exact && options.updates() == ReadOptions.Updates.ANY;
    }

    /** Of the row that was read, or would have been. */
    final Schema schema() {
        return Objects.requireNonNull(lookedUp);
    }

    /** What the caller gets for a node's answer. */
    public ReadResult present(ReadResult pure) {
        return pure;
    }

    @Override
    public final String route(long now) {
        Topology topology = dispatcher.view().topology();
        Schema schema = schemaIn(topology);
        table = schema.number();
        waitNanos = Math.min(remainingNanos(now), WAIT_INTERVALS * topology.intervalNanos());
        expectsWait = epoch > dispatcher.view().epoch();
        dispatcher.standbys().keepUpWith(topology, now);
        routedNanos = now;
        partition = topology.partitionOf(schema, row);
        // A partition without an owner makes the next line throw, and its standby is asked all the same.
        owner = "";
        owner = ownerOf(partition, topology);
        // A retry goes to the owner, so hot rows depend on no more nodes than others.
        ofCopy = mayBorrow(exact, options) && failures() == 0 && isHot(topology, now) && !dispatcher.isHome(owner);
        return ofCopy ? borrower(topology) : owner;
    }

    private boolean isHot(Topology topology, long now) {
        if (first != FirstTry.BY_HEAT) return first == FirstTry.COPY;
        return dispatcher
                .hotRows()
                .count(RowUpdate.rowHash(table, row.key()), topology.addresses().size(), now);
    }

    /** A client inside a node borrows through that node, which takes no packet. A node that owns nothing may be behind. */
    private String borrower(Topology topology) {
        HomeNode home = dispatcher.options().home();
        if (home != null && topology.ownsAny(home.address())) return home.address();
        return ownerOf(dispatcher.hotRows().borrowersPartition(topology.partitions()), topology);
    }

    /** The map seldom changes between a read and its answer. */
    private Schema schemaIn(Topology topology) {
        if (lookedUp == null || !topology.equals(lookedUpIn))
            lookedUp = new Selection(row.table(), fields).in(topology.table(row.table()));
        lookedUpIn = topology;
        return lookedUp;
    }

    @Override
    public final @Nullable Reply askHome(String node) {
        HomeNode home = dispatcher.options().home();
        if (home == null || expectsWait || !dispatcher.isHome(node)) return null;
        return home.reads().answer(request(0)) instanceof Reply.Row found ? found : null;
    }

    @Override
    public final Request.Read request(long id) {
        return ofCopy ? read(id).from(ReadOptions.Copy.BORROWED) : read(id);
    }

    private Request.Read read(long id) {
        long cluster = dispatcher.view().topology().cluster();
        return new Request.Read(
                id,
                cluster,
                table,
                row.key(),
                epoch,
                exact,
                (int) TimeUnit.NANOSECONDS.toMillis(waitNanos),
                options,
                schema().projection());
    }

    @Override
    public final void onAnswer(Reply reply) {
        Reply.Row answer = (Reply.Row) reply;
        Topology topology = dispatcher.view().topology();
        long now = System.nanoTime();
        if (!expectsWait) dispatcher.readHedges().answered(now - routedNanos);
        dispatcher.onRowsAt(answer.epoch(), answer.stale(), now);
        if (!fitsCatalog(answer, table)) retryWithFreshMap();
        else {
            Row found = answer.found() ? new Row(schemaIn(topology), answer.row()) : null;
            succeed(present(new ReadResult(answer.epoch(), answer.stale(), false, found)));
        }
    }

    /** The client may lack the row's schema, or may have learnt since it asked that a restore gave the table another number. */
    private boolean fitsCatalog(Reply.Row answer, int askedTable) {
        Catalog catalog = dispatcher.view().topology().map().catalog();
        return answer.catalogVersion() <= catalog.version()
                && catalog.tables().get(askedTable).name().equals(row.table());
    }

    @Override
    public final void waits(long waitedNanos, boolean overtaken) {
        // A node that answers later requests is not late: it holds this one for an epoch. A borrower holds it for the
        // owner.
        if (waitedNanos > dispatcher.readHedges().patienceNanos())
            dispatcher.readHedges().note(this, !expectsWait && (ofCopy || !overtaken));
    }

    @Override
    public final long holdBackNanos(long now) {
        boolean ownerIsLate =
                first == FirstTry.STANDBY || dispatcher.readHedges().suspects(owner);
        if (first == FirstTry.STANDBY) first = FirstTry.OWNER;
        if (!ownerIsLate || !canHedge()) return 0;
        hedge(now);
        return dispatcher.readHedges().patienceNanos();
    }

    @Override
    public final void onNodeFailed(long now) {
        hedged = awaitsStandby;
        if (canHedge()) hedge(now);
    }

    @Override
    public final String owner() {
        return owner;
    }

    @Override
    public final boolean canHedge() {
        String standby =
                partition >= 0 && !hedged && !ended() ? dispatcher.standbys().of(partition) : null;
        if (standby == null || standby.equals(owner)) return false;
        // A node's Redis port waits only for the owners to have an epoch, so a standby that owns nothing may be behind
        // it.
        return dispatcher.options().home() == null
                || dispatcher.view().topology().ownsAny(standby);
    }

    @Override
    public final void hedge(long now) {
        hedged = awaitsStandby = true;
        int askedTable = table;
        var ask = new SideRequest(
                id -> read(id).from(ReadOptions.Copy.STANDBY), reply -> onStandby(reply, askedTable), now + waitNanos);
        dispatcher.send(
                Objects.requireNonNull(dispatcher.standbys().of(partition)), Links.TrafficClass.POINT, ask, now);
    }

    /** A standby is a cache, so whatever it lacks is left to the owner. */
    private void onStandby(@Nullable Reply reply, int askedTable) {
        awaitsStandby = false;
        if (reply instanceof Reply.Row answer && fitsCatalog(answer, askedTable)) onReply(answer);
    }

    /** A borrower may be out of this client's reach for good, while the map stays as it is. */
    @Override
    public final boolean leaves(String node) {
        return ofCopy || super.leaves(node);
    }

    @Override
    public final boolean retries(Refusal reason) {
        return passes(reason) || (reason == Refusal.EPOCH_GONE && !exact);
    }

    @Override
    public final boolean late(long waitedNanos) {
        return super.late(waitedNanos - (expectsWait ? waitNanos : 0));
    }
}
