package io.tidetable.client.internal.update;

import io.tidetable.client.Futures;
import io.tidetable.client.Listing;
import io.tidetable.client.MultiReadResult;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.Query;
import io.tidetable.client.ReadResult;
import io.tidetable.client.ReadSet;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.RowSet;
import io.tidetable.client.Saved;
import io.tidetable.client.Schema;
import io.tidetable.client.Selection;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.client.internal.derived.DerivedReads;
import io.tidetable.client.internal.net.Deadline;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.read.AcknowledgedEpoch;
import io.tidetable.client.internal.read.MultiRead;
import io.tidetable.client.internal.read.ReadCall;
import io.tidetable.client.internal.read.ReadLists;
import io.tidetable.client.internal.scan.OutputRead;
import io.tidetable.client.internal.scan.QueryCalls;
import io.tidetable.client.internal.scan.QueryRunner;
import io.tidetable.wire.Limits;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.RowUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes a session's reads and updates in one job, and keeps the session's state there up to date. */
final class CallsInJob {
    /** How far behind the newest known epoch every working node can be taken to be. */
    private static final int SETTLED_EPOCHS = 2;

    private static final CompletableFuture<Void> MOVED = CompletableFuture.completedFuture(null);

    private final ReadLists lists;
    private final Dispatcher dispatcher;
    private final SessionState state;
    private final AtomicInteger callsUnderWay;
    private final boolean overlay;
    private final ReadOptions options;

    CallsInJob(ReadLists lists, SessionState state, AtomicInteger callsUnderWay, boolean overlay, ReadOptions options) {
        this.lists = lists;
        dispatcher = lists.dispatcher();
        this.state = state;
        this.callsUnderWay = callsUnderWay;
        this.overlay = overlay;
        this.options = options;
    }

    CompletableFuture<Long> moveTo(CompletableFuture<Long> found) {
        return found.thenCompose(epoch -> shown(epoch, epoch));
    }

    /**
     * Every read's answer leaves through here. A pool's caller gets it only once its epoch is revealed (R16), since that caller's next
     * read may come through a node that knows nothing of this one.
     */
    private <T> CompletableFuture<T> shown(T answer, long epoch) {
        return observe(epoch).thenApply(revealed -> answer);
    }

    /** Moves the session to that epoch. A pool's session moves only once the epoch is revealed, or all its reads would wait for that. */
    private CompletableFuture<Void> observe(long epoch) {
        CompletableFuture<Void> revealed = options.pooled() ? lists.reveals().await(epoch) : MOVED;
        if (!revealed.isDone() || revealed.isCompletedExceptionally())
            return revealed.thenRun(() -> state.onRead(epoch));
        state.onRead(epoch);
        return MOVED;
    }

    /** A sync that another read has started ends by that read's deadline, which may come before this one. */
    CompletableFuture<Void> makeUpSync(Deadline deadline) {
        var isOwn = new AtomicBoolean();
        CompletableFuture<Void> sync = state.owedSync().settleTogether(() -> {
            isOwn.set(true);
            return moveTo(AcknowledgedEpoch.find(dispatcher, deadline.left()));
        });
        return deadline.limit(sync, dispatcher, "this read follows a sync, and its job has not synced in time")
                .exceptionallyCompose(failure -> isOwn.get() || deadline.hasPassed() || dispatcher.closed()
                        ? CompletableFuture.failedFuture(failure)
                        : makeUpSync(deadline));
    }

    CompletableFuture<ReadResult> read(RowKey key, @Nullable List<String> fields, boolean async, Deadline deadline) {
        SessionState.Need need = state.need(key, overlay);
        var call = new ReadCall(dispatcher, key, fetched(fields, need), need.epoch(), false, options) {
            @Override
            public ReadResult present(ReadResult pure) {
                var unused = observe(pure.epoch());
                return overlaid(key, fields, need, pure);
            }

            @Override
            public void onEnd() {
                callsUnderWay.decrementAndGet();
            }
        };
        CompletableFuture<ReadResult> answer = dispatcher.submit(call, deadline.left(), begin(async));
        return options.pooled() ? answer.thenCompose(read -> shown(read, read.epoch())) : answer;
    }

    CompletableFuture<RowSet> start(ReadSet reads, long leastEpoch, Deadline deadline, UnaryOperator<MultiRead> setUp) {
        if (reads.size() == 0 || reads.size() > Limits.READ_KEYS)
            return CompletableFuture.failedFuture(
                    RefusedException.invalid("a read takes 1 to " + Limits.READ_KEYS + " keys, not " + reads.size()));
        return setUp.apply(new MultiRead(lists, reads, options))
                .start(leastEpoch, deadline.left())
                .thenCompose(rows -> shown(rows, rows.epoch()));
    }

    CompletableFuture<MultiReadResult> readAll(
            List<RowKey> keys,
            @Nullable List<String> fields,
            @Nullable ObjIntConsumer<RowSet> arrived,
            Deadline deadline) {
        List<SessionState.Need> needs = new ArrayList<>(keys.size());
        var reads = new ReadSet();
        long least = 0;
        for (RowKey key : keys) {
            SessionState.Need need = state.need(key, overlay);
            needs.add(need);
            reads.add(new Selection(key.table(), fetched(fields, need)), key.key());
            least = Math.max(least, need.epoch());
        }
        return start(reads, least, deadline, read -> read.watchedBy(arrived))
                .thenApply(rows -> join(IntStream.range(0, keys.size())
                        .mapToObj(i -> overlaid(
                                keys.get(i),
                                fields,
                                needs.get(i),
                                new ReadResult(rows.epoch(), rows.stale(i), false, rows.row(i))))
                        .toList()));
    }

    /** Whether an update applies can depend on any field, so updates are laid over the whole row. */
    private static @Nullable List<String> fetched(@Nullable List<String> fields, SessionState.Need need) {
        return need.overlay().isEmpty() ? fields : null;
    }

    private static MultiReadResult join(List<ReadResult> results) {
        List<@Nullable Row> rows = new ArrayList<>();
        results.forEach(result -> rows.add(result.row()));
        return new MultiReadResult(
                results.get(0).epoch(),
                results.stream().anyMatch(ReadResult::stale),
                results.stream().anyMatch(ReadResult::overlaid),
                rows);
    }

    private ReadResult overlaid(RowKey key, @Nullable List<String> fields, SessionState.Need need, ReadResult pure) {
        if (need.overlay().isEmpty()) return pure;
        Schema table = dispatcher.view().topology().table(key.table());
        Schema chosen = new Selection(key.table(), fields).in(table);
        ReadResult whole = Overlay.apply(pure, table, need.overlay());
        Row row = whole.row() == null
                ? null
                : new Row(
                        chosen,
                        chosen.projection().apply(table.fields(), whole.row().packed()));
        return new ReadResult(whole.epoch(), whole.stale(), whole.overlaid(), row);
    }

    Listing query(Query query, Predicate<Listing.Entry> keep, Deadline deadline) {
        // The account may have updated any of the table's rows.
        Query asked = options.updates() == ReadOptions.Updates.ANY ? query : query.sync();
        boolean needsLease = options.pooled() || options.updates() == ReadOptions.Updates.OWN;
        Listing page = QueryRunner.answer(
                new QueryCalls(dispatcher, () -> deadline, needsLease),
                derived(deadline),
                asked,
                keep,
                state.leastEpoch(query.table()::equals));
        return dispatcher.await(() -> shown(page, page.epoch()));
    }

    CompletableFuture<OutputPage> readOutput(
            Tidetable client, String output, OutputCursor cursor, int limit, Duration wait, Deadline deadline) {
        var reached = new AtomicLong();
        // An update of any table may have made a record.
        var reader = new OutputRead.Reader(
                dispatcher,
                state.leastEpoch(table -> true),
                deadline,
                epoch -> reached.accumulateAndGet(epoch, Math::max));
        return OutputRead.start(client, reader, output, cursor, limit, wait)
                .thenCompose(page -> shown(page, reached.get()));
    }

    DerivedReads derived(Deadline deadline) {
        return new DerivedReads(
                dispatcher,
                deadline,
                (reads, least) -> start(reads, Math.max(least, state.leastEpoch(reads)), deadline, read -> read),
                (reads, epoch, arrived) -> start(
                        reads, epoch, deadline, read -> read.atJustThatEpoch().watchedBy(arrived)),
                lists.known());
    }

    CompletableFuture<Saved> write(Update update, boolean async, Deadline deadline) {
        var call = new UpdateCall(dispatcher, update) {
            CompletableFuture<Void> moved = MOVED;

            @Override
            public void onJudged(long epoch) {
                moved = observe(epoch);
            }

            @Override
            public void onSaved(RowUpdate body, Saved saved) {
                state.onSaved(
                        new SessionState.Own(update.row(), body, saved),
                        dispatcher.view().epoch() - SETTLED_EPOCHS);
            }

            @Override
            public void onEnd() {
                callsUnderWay.decrementAndGet();
            }
        };
        CompletableFuture<Saved> answer = dispatcher.submit(call, deadline.left(), begin(async));
        if (!options.pooled()) return answer;
        // A verdict tells of its epoch, so it waits for that to be revealed. The update was logged, and no refusal may
        // deny it.
        return answer.handle((saved, failure) -> call)
                .thenCompose(ended -> ended.moved.exceptionally(closed -> {
                    throw ended.unknown(String.valueOf(Futures.cause(closed).getMessage()));
                }))
                .thenCompose(done -> answer);
    }

    /** Counts a call in, and says whether it may be held: only if its caller shows that it does not wait for each answer. */
    private boolean begin(boolean async) {
        return callsUnderWay.getAndIncrement() > 0 && async;
    }
}
