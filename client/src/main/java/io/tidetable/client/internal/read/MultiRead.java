package io.tidetable.client.internal.read;

import io.tidetable.client.Futures;
import io.tidetable.client.ReadSet;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowSet;
import io.tidetable.client.Schema;
import io.tidetable.client.Selection;
import io.tidetable.client.UnknownNameException;
import io.tidetable.client.internal.net.Call;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads several rows at one epoch, in passes. The first pass asks each owner for its newest epoch, which is mostly the same
 * everywhere. The next asks the owners that were behind for exactly the highest epoch. If that has gone by then, it starts again.
 *
 * <p>Each row is first asked for in its owner's {@link OwnerList list}. A row that the list does not bring gets a {@link ReadCall},
 * which holds all the rules for waits, retries, standbys and hot rows. Event loop only, once started.
 */
public final class MultiRead {
    /** Rows that may be large are asked for in groups, so that a watcher can end the read before most have come. */
    private static final long GROUP_BYTES = 8 << 20;

    private static final int FIRST_GROUP = 64;
    private static final int GROUP_GROWTH = 4;
    private static final int NOT_AWAITED = 0;

    private final ReadLists lists;
    private final Dispatcher dispatcher;
    private final ReadSet reads;
    private final ReadOptions options;
    private final FoundRows rows;
    private final CompletableFuture<RowSet> result = new CompletableFuture<>();

    /** For each place, the pass that awaits its answer. A late list and the calls that hedge it may both bring one. */
    private final int[] awaitedBy;

    private @Nullable ObjIntConsumer<RowSet> watcher;
    private boolean failsApart;
    private boolean fixesEpoch;
    private long deadlineNanos;
    private int pass = NOT_AWAITED;
    private long epoch;
    private boolean exact;
    private boolean epochGone;

    /** Whether any owner has called its newest epoch fresh. One that is asked for an exact epoch may judge by a later one. */
    private boolean foundFresh;

    private int nextPlace;
    private int groupSize;
    private int awaited;

    public MultiRead(ReadLists lists, ReadSet reads, ReadOptions options) {
        this.lists = lists;
        this.dispatcher = lists.dispatcher();
        this.reads = reads;
        this.options = options;
        rows = new FoundRows(reads.size());
        awaitedBy = new int[reads.size()];
    }

    /** The watcher is told the place of each row that is found. If it throws, the read fails with that exception. */
    public MultiRead watchedBy(@Nullable ObjIntConsumer<RowSet> arrived) {
        watcher = arrived;
        return this;
    }

    /** A row that cannot be read then fails alone, and not the whole read. */
    public MultiRead failingApart() {
        failsApart = true;
        return this;
    }

    /**
     * It then reads at just the epoch that it starts with, and fails if that has gone. It continues an earlier read, whose stale mark
     * the caller must add.
     */
    public MultiRead atJustThatEpoch() {
        fixesEpoch = true;
        foundFresh = true;
        return this;
    }

    /** Any thread. */
    public CompletableFuture<RowSet> start(long leastEpoch, Duration timeout) {
        RefusedException refusal = dispatcher.admit(reads.size());
        long now = System.nanoTime();
        deadlineNanos = now + timeout.toNanos();
        if (refusal != null) end(refusal);
        else if (dispatcher.loop().inEventLoop()) beginPass(leastEpoch, fixesEpoch, now);
        else dispatcher.loop().execute(() -> beginPass(leastEpoch, fixesEpoch, now));
        return result;
    }

    private void beginPass(long passEpoch, boolean passExact, long now) {
        pass++;
        epoch = passEpoch;
        exact = passExact;
        epochGone = false;
        nextPlace = 0;
        groupSize = FIRST_GROUP;
        // If the epoch may be yet to come, one row waits for it, and not thousands.
        if (pass == 1 && reads.size() > FIRST_GROUP && epoch > dispatcher.view().epoch())
            readAlone(await(nextPlace++), ReadCall.FirstTry.OWNER);
        else goOn(now);
    }

    /** Call when no answer is awaited. */
    private void goOn(long now) {
        askGroup(now);
        if (awaited == 0) endPass();
    }

    private void askGroup(long now) {
        Topology topology = dispatcher.view().topology();
        Selection selection = null;
        Schema schema = null;
        long mostBytes = 0;
        for (; nextPlace < reads.size() && (awaited < groupSize || mostBytes < GROUP_BYTES); nextPlace++) {
            if (exact ? !rows.isBehind(nextPlace) : rows.failure(nextPlace) != null) continue;
            if (!reads.selection(nextPlace).equals(selection)) {
                selection = reads.selection(nextPlace);
                schema = schemaOf(selection, topology);
            }
            mostBytes += schema == null ? GROUP_BYTES : schema.declaredBytes();
            long ticket = await(nextPlace);
            if (schema == null) readAlone(ticket, ReadCall.FirstTry.OWNER);
            else lists.add(this, ticket, topology, schema, now);
        }
        groupSize *= GROUP_GROWTH;
    }

    /** Null for a name that this map lacks. A deploy may have added it, which a {@link ReadCall} finds out. */
    private static @Nullable Schema schemaOf(Selection selection, Topology topology) {
        try {
            return selection.in(topology.table(selection.table()));
        } catch (UnknownNameException unknown) {
            return null;
        }
    }

    private void endPass() {
        boolean anyBehind = false;
        for (int place = 0; place < reads.size(); place++) anyBehind |= rows.isBehind(place);
        if (!anyBehind) {
            end(null);
            return;
        }
        long now = System.nanoTime();
        // A row that has used up the time must not make the others fail.
        if (failsApart && pass == 1 && deadlineNanos - now < Call.GRACE_NANOS) deadlineNanos = now + Call.GRACE_NANOS;
        beginPass(rows.epoch(), !epochGone, now);
    }

    private void end(@Nullable RuntimeException failure) {
        Arrays.fill(awaitedBy, NOT_AWAITED);
        dispatcher.onCallsEnded(reads.size());
        if (failure == null) result.complete(rows);
        else result.completeExceptionally(failure);
    }

    /** A ticket names a place and the pass that asked for it. */
    private long await(int place) {
        awaitedBy[place] = pass;
        awaited++;
        return (long) pass << Integer.SIZE | place;
    }

    static int placeOf(long ticket) {
        return (int) ticket;
    }

    private boolean awaits(long ticket) {
        return awaitedBy[placeOf(ticket)] == ticket >>> Integer.SIZE;
    }

    void readAlone(long ticket, ReadCall.FirstTry first) {
        if (!awaits(ticket)) return;
        int place = placeOf(ticket);
        var call = new ReadCall(
                dispatcher, reads.row(place), reads.selection(place).fields(), epoch, exact, options);
        Duration remaining = Duration.ofNanos(deadlineNanos - System.nanoTime());
        var unused = dispatcher
                .submit(call.startingAt(first), remaining, false)
                .whenCompleteAsync(
                        (read, failure) -> {
                            if (failure != null) {
                                onFailure(ticket, (RefusedException) Futures.cause(failure));
                                return;
                            }
                            byte[] row = read.row() == null ? null : read.row().packed();
                            onRow(
                                    ticket,
                                    read.epoch(),
                                    read.stale(),
                                    call.schema(),
                                    row,
                                    0,
                                    row == null ? 0 : row.length);
                        },
                        dispatcher.loop());
    }

    /** @param bytes null if there is no such row */
    void onRow(
            long ticket, long rowEpoch, boolean stale, Schema schema, byte @Nullable [] bytes, int from, int length) {
        if (!awaits(ticket)) return;
        int place = placeOf(ticket);
        foundFresh |= !exact && !stale;
        // An exact read waits for no update, so it cannot lift the doubt of an owner that could not vouch for the
        // account's updates.
        boolean doubted = exact && rows.stale(place) && options.updates() == ReadOptions.Updates.OWN_OR_STALE;
        rows.answer(place, rowEpoch, stale || doubted || !foundFresh, schema);
        try {
            if (bytes != null) rows.fill(place, bytes, from, length);
            if (bytes != null && watcher != null) watcher.accept(rows, place);
        } catch (RuntimeException e) {
            end(e);
            return;
        }
        settle(place);
    }

    private void onFailure(long ticket, RefusedException failure) {
        if (!awaits(ticket)) return;
        if (failure.reason() == Refusal.EPOCH_GONE && exact && !fixesEpoch && deadlineNanos - System.nanoTime() > 0)
            epochGone = true;
        else if (failsApart) rows.fail(placeOf(ticket), failure);
        else {
            end(failure);
            return;
        }
        settle(placeOf(ticket));
    }

    private void settle(int place) {
        awaitedBy[place] = NOT_AWAITED;
        if (--awaited > 0) return;
        if (nextPlace < reads.size()) goOn(System.nanoTime());
        else endPass();
    }

    ReadSet reads() {
        return reads;
    }

    ReadOptions options() {
        return options;
    }

    long epoch() {
        return epoch;
    }

    boolean exact() {
        return exact;
    }

    long deadlineNanos() {
        return deadlineNanos;
    }
}
