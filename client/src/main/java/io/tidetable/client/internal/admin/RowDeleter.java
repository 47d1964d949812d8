package io.tidetable.client.internal.admin;

import io.tidetable.client.Futures;
import io.tidetable.client.Query;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.RowPage;
import io.tidetable.client.Saved;
import io.tidetable.client.Schema;
import io.tidetable.client.UnmetConditionException;
import io.tidetable.client.Update;
import io.tidetable.client.Where;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.MapCall;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.client.internal.read.AcknowledgedEpoch;
import io.tidetable.client.internal.scan.PartStream;
import io.tidetable.client.internal.scan.ResolvedQuery;
import io.tidetable.client.internal.update.UpdateCall;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * Deletes the rows that pass a filter. The owners find the keys, and each key gets an ordinary delete with the filter as its condition.
 * No epoch is pinned for the search, since a pin would keep the deleted rows in memory.
 */
public final class RowDeleter {
    /** A conditional delete is answered when its epoch commits, so about this many rows go in each epoch. */
    private static final int DELETES_AT_ONCE = 50_000;

    /** Long enough for a failover that has to load partitions. */
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    private final Dispatcher dispatcher;
    private final Query query;
    private final LongConsumer progress;
    private final BitSet partitionsDone = new BitSet();
    private final Deque<CompletableFuture<Saved>> underWay = new ArrayDeque<>();
    private OptionalInt tableNumber = OptionalInt.empty();
    private long deleted;
    private long deadlineNanos;

    /** @param progress gets each further number of rows that have been deleted */
    public RowDeleter(Dispatcher dispatcher, String table, List<Where> where, LongConsumer progress) {
        this.dispatcher = dispatcher;
        this.progress = progress;
        query = Query.of(table).where(where.stream().distinct().toList()).fields();
    }

    /** Returns how many rows it has deleted, once that has committed. */
    public long run() {
        long epoch = sync();
        deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            Futures.await(dispatcher.submit(MapCall.current(dispatcher, epoch)));
            try {
                deleteInPartitionsLeft(epoch);
                awaitDeletes(0);
                sync();
                return deleted;
            } catch (RefusedException e) {
                boolean passes = PartStream.lacksRows(e) || e.reason() == Refusal.UNAVAILABLE;
                if (!passes || System.nanoTime() - deadlineNanos > 0) throw e;
            }
            LockSupport.parkNanos(RETRY_PAUSE.toNanos());
            // Otherwise the rows whose deletes are under way would be found, and counted, again.
            awaitDeletes(0);
            epoch = sync();
        }
    }

    private long sync() {
        return dispatcher.await(() -> AcknowledgedEpoch.find(dispatcher, PATIENCE));
    }

    /** The owners take turns. */
    private void deleteInPartitionsLeft(long epoch) {
        Topology topology = dispatcher.view().topology();
        requireSame(topology.table(query.table()));
        ResolvedQuery keys = ResolvedQuery.of(query, topology);
        Deque<PartStream> owners = new ArrayDeque<>();
        topology.byOwner(partition -> !partitionsDone.get(partition))
                .forEach((owner, partitions) -> owners.add(new PartStream(
                        dispatcher, owner, new Request.Query.Recent(epoch, false), keys.selection(), partitions, 0)));
        owners.forEach(owner -> owner.askAhead(Request.Query.UNLIMITED));
        for (PartStream owner; (owner = owners.poll()) != null; ) {
            int partition = owner.partition();
            Reply.Part part = owner.next(Request.Query.UNLIMITED);
            new RowPage(keys.shown(), part.rows()).forEach((key, noFields) -> delete(key));
            if (part.isLast()) partitionsDone.set(partition);
            if (owner.hasNext()) owners.add(owner);
            deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        }
    }

    /** The name may go to a new table while the rows of the old one are deleted. */
    private void requireSame(Schema table) {
        if (tableNumber.isEmpty()) tableNumber = OptionalInt.of(table.number());
        else if (tableNumber.getAsInt() != table.number())
            throw RefusedException.invalid(
                    "table '" + table.name() + "' has been made anew meanwhile. No row of the new table was deleted");
    }

    private void delete(byte[] key) {
        awaitDeletes(DELETES_AT_ONCE - 1);
        Update update = Update.of(new RowKey(query.table(), key)).delete();
        for (Where test : query.where()) update = update.onlyIf(test);
        UpdateCall call = new UpdateCall(dispatcher, update) {
            @Override
            public void requireMeant(Schema table) {
                requireSame(table);
            }

            @Override
            public void onSaved(RowUpdate body, Saved saved) {}

            @Override
            public void onJudged(long epoch) {}
        };
        underWay.add(dispatcher.submit(call, PATIENCE, true));
    }

    /** A delete that has failed stays in the queue, so that no retry of the search can pass over it. */
    private void awaitDeletes(int left) {
        for (; underWay.size() > left; underWay.removeFirst()) {
            try {
                Futures.await(underWay.getFirst());
                deleted++;
                progress.accept(1);
            } catch (UnmetConditionException changed) {
                // The row no longer passes the filter, so it stays.
            }
        }
    }
}
