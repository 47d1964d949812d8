package io.tidetable.client.internal.update;

import io.tidetable.client.Listing;
import io.tidetable.client.MultiReadResult;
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
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.read.AcknowledgedEpoch;
import io.tidetable.client.internal.read.MultiRead;
import io.tidetable.client.internal.read.NewestEpoch;
import io.tidetable.client.internal.read.ReadCall;
import io.tidetable.client.internal.read.ReadLists;
import io.tidetable.client.internal.scan.QueryRunner;
import io.tidetable.wire.Limits;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.RowUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A view of a session's state, with a deadline and a choice of overlay. */
public final class ClientSession implements Session {
    /** How far behind the newest known epoch every working node can be taken to be. */
    private static final int SETTLED_EPOCHS = 2;

    private static final CompletableFuture<Void> MOVED = CompletableFuture.completedFuture(null);

    private final ReadLists lists;
    private final Dispatcher dispatcher;
    private final Routing routing;
    private final JobPositions positions;
    private final SessionState state;
    private final AtomicInteger callsUnderWay;
    /** Null unless the caller has set one. */
    private final @Nullable Duration ownTimeout;

    private final Duration timeout;
    private final boolean overlay;
    private final ReadOptions options;

    public ClientSession(ReadLists lists, Routing routing) {
        this(lists, routing, new JobPositions(), new AtomicInteger(), null, false, ReadOptions.PLAIN);
    }

    private ClientSession(
            ReadLists lists,
            Routing routing,
            JobPositions positions,
            AtomicInteger callsUnderWay,
            @Nullable Duration ownTimeout,
            boolean overlay,
            ReadOptions options) {
        this.lists = lists;
        dispatcher = lists.dispatcher();
        this.routing = routing;
        this.positions = positions;
        state = positions.in(dispatcher.view().job().number());
        this.callsUnderWay = callsUnderWay;
        this.ownTimeout = ownTimeout;
        timeout = ownTimeout != null ? ownTimeout : dispatcher.options().timeout();
        this.overlay = overlay;
        this.options = options;
    }

    @Override
    public CompletableFuture<ReadResult> getAsync(RowKey key) {
        return readOne(key, null, true);
    }

    @Override
    public CompletableFuture<ReadResult> getAsync(RowKey key, List<String> fields) {
        return readOne(key, List.copyOf(fields), true);
    }

    @Override
    public ReadResult get(RowKey key) {
        return dispatcher.await(() -> readOne(key, null, false));
    }

    @Override
    public ReadResult get(RowKey key, List<String> fields) {
        return dispatcher.await(() -> readOne(key, List.copyOf(fields), false));
    }

    @Override
    public CompletableFuture<MultiReadResult> getAllAsync(List<RowKey> keys) {
        return readAll(List.copyOf(keys), null, null);
    }

    @Override
    public CompletableFuture<MultiReadResult> getAllAsync(List<RowKey> keys, List<String> fields) {
        return readAll(List.copyOf(keys), List.copyOf(fields), null);
    }

    @Override
    public CompletableFuture<MultiReadResult> getAllAsync(List<RowKey> keys, ObjIntConsumer<Row> arrived) {
        return readAll(
                List.copyOf(keys),
                null,
                (rows, place) -> arrived.accept(Objects.requireNonNull(rows.row(place)), place));
    }

    @Override
    public MultiReadResult getAll(List<RowKey> keys) {
        return dispatcher.await(() -> getAllAsync(keys));
    }

    @Override
    public MultiReadResult getAll(List<RowKey> keys, List<String> fields) {
        return dispatcher.await(() -> getAllAsync(keys, fields));
    }

    @Override
    public CompletableFuture<RowSet> readAsync(ReadSet reads, @Nullable ObjIntConsumer<RowSet> arrived) {
        if (!isOwn(reads)) return readElsewhere(tablesOf(reads), there -> there.readAsync(reads, arrived));
        return start(reads, state.leastEpoch(reads), read -> read.watchedBy(arrived));
    }

    @Override
    public CompletableFuture<RowSet> readEachAsync(ReadSet reads) {
        // A row of an unknown table, or of another job than the first row's, fails by itself.
        if (reads.size() > 0 && routing.isNamedJobs(reads.selection(0).table()))
            return readElsewhere(List.of(reads.selection(0).table()), there -> there.readEachAsync(reads));
        return start(reads, state.leastEpoch(reads), MultiRead::failingApart);
    }

    @Override
    public RowSet read(ReadSet reads) {
        return dispatcher.await(() -> readAsync(reads));
    }

    @Override
    public CompletableFuture<Saved> updateAsync(Update update) {
        return write(update, true);
    }

    @Override
    public Saved update(Update update) {
        return dispatcher.await(() -> write(update, false));
    }

    @Override
    public CompletableFuture<Long> syncAsync() {
        return moveTo(AcknowledgedEpoch.find(dispatcher, ownTimeout));
    }

    @Override
    public CompletableFuture<Long> catchUpAsync() {
        return moveTo(NewestEpoch.poll(dispatcher)
                .exceptionallyCompose(unanswered -> AcknowledgedEpoch.orNewest(dispatcher, ownTimeout)));
    }

    private CompletableFuture<Long> moveTo(CompletableFuture<Long> found) {
        return moveTo(found, positions.nextSync());
    }

    private CompletableFuture<Long> moveTo(CompletableFuture<Long> found, int sync) {
        return found.thenCompose(epoch -> observe(epoch).thenApply(revealed -> {
            state.onSynced(epoch, sync);
            return epoch;
        }));
    }

    /** Moves the session to that epoch. A pool's session moves only once the epoch is revealed, or all its reads would wait for that. */
    private CompletableFuture<Void> observe(long epoch) {
        CompletableFuture<Void> revealed = options.pooled() ? lists.spread().await(epoch) : MOVED;
        if (!revealed.isDone()) return revealed.thenRun(() -> state.onRead(epoch));
        state.onRead(epoch);
        return MOVED;
    }

    @Override
    public long sync() {
        return dispatcher.await(this::syncAsync);
    }

    @Override
    public Listing query(Query query) {
        return isOwn(query.table())
                ? queryOwn(query)
                : dispatcher
                        .await(() -> readElsewhere(List.of(query.table()), CompletableFuture::completedFuture))
                        .queryOwn(query);
    }

    private Listing queryOwn(Query query) {
        // The account may have updated any of the table's rows.
        Query asked = options.updates() == ReadOptions.Updates.ANY ? query : query.sync();
        Listing page = QueryRunner.answer(dispatcher, asked, row -> true, state.leastEpoch(query.table()));
        var unused = observe(page.epoch());
        return page;
    }

    @Override
    public void advanceTo(long epoch) {
        state.onRead(epoch);
    }

    @Override
    public String token() {
        Reply.ClusterMap main = dispatcher.view().mainMap();
        return positions.token(main.cluster(), main.jobs());
    }

    @Override
    public void merge(String tokens) {
        Reply.ClusterMap main = dispatcher.view().mainMap();
        positions.merge(tokens, main.cluster(), main.jobs());
    }

    @Override
    public Session withTimeout(Duration limit) {
        return new ClientSession(lists, routing, positions, callsUnderWay, limit, overlay, options);
    }

    @Override
    public Session withOverlay() {
        return new ClientSession(lists, routing, positions, callsUnderWay, ownTimeout, true, options);
    }

    @Override
    public Session seeingUpdatesOf(String account) {
        return with(options.showing(ReadOptions.Updates.OWN, account));
    }

    @Override
    public Session seeingUpdatesOrStale(String account) {
        return with(options.showing(ReadOptions.Updates.OWN_OR_STALE, account));
    }

    @Override
    public Session forPool() {
        return with(options.forPool());
    }

    private Session with(ReadOptions other) {
        return new ClientSession(lists, routing, positions, callsUnderWay, ownTimeout, overlay, other);
    }

    @Override
    public ClientSession through(Tidetable client) {
        ClientSession other = (ClientSession) client.session();
        if (other.dispatcher.view().mainMap().cluster()
                != dispatcher.view().mainMap().cluster())
            throw new RefusedException(Refusal.OTHER_CLUSTER, "the session belongs to another cluster");
        return new ClientSession(other.lists, other.routing, positions, callsUnderWay, ownTimeout, overlay, options);
    }

    private boolean isOwn(String table) {
        return dispatcher.view().topology().hasTable(table);
    }

    private boolean isOwn(ReadSet reads) {
        String checked = null;
        for (int i = 0; i < reads.size(); i++) {
            String table = reads.selection(i).table();
            if (!table.equals(checked) && !isOwn(table)) return false;
            checked = table;
        }
        return true;
    }

    private static List<String> tablesOf(ReadSet reads) {
        return IntStream.range(0, reads.size())
                .mapToObj(i -> reads.selection(i).table())
                .distinct()
                .toList();
    }

    /** A sync waits for its own job alone, since another may be down. Each other job makes it up before its next read. */
    private <T> CompletableFuture<T> readElsewhere(
            List<String> tables, Function<ClientSession, CompletableFuture<T>> read) {
        return routing.inJobOf(tables, job -> {
            ClientSession there = through(job);
            int syncs = positions.syncs();
            return there.state.syncs() >= syncs
                    ? read.apply(there)
                    : there.moveTo(AcknowledgedEpoch.find(there.dispatcher, ownTimeout), syncs)
                            .thenCompose(epoch -> read.apply(there));
        });
    }

    /** Counts a call in, and says whether it may be held: only if its caller shows that it does not wait for each answer. */
    private boolean begin(boolean async) {
        return callsUnderWay.getAndIncrement() > 0 && async;
    }

    private CompletableFuture<ReadResult> readOne(RowKey key, @Nullable List<String> fields, boolean async) {
        if (!isOwn(key.table())) return readElsewhere(List.of(key.table()), there -> there.readOne(key, fields, async));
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
        return dispatcher.submit(call, timeout, begin(async));
    }

    private CompletableFuture<RowSet> start(ReadSet reads, long leastEpoch, UnaryOperator<MultiRead> setUp) {
        if (reads.size() == 0 || reads.size() > Limits.READ_KEYS)
            return CompletableFuture.failedFuture(
                    RefusedException.invalid("a read takes 1 to " + Limits.READ_KEYS + " keys, not " + reads.size()));
        return setUp.apply(new MultiRead(lists, reads, options))
                .start(leastEpoch, timeout)
                .thenApply(rows -> {
                    var unused = observe(rows.epoch());
                    return rows;
                });
    }

    private CompletableFuture<MultiReadResult> readAll(
            List<RowKey> keys, @Nullable List<String> fields, @Nullable ObjIntConsumer<RowSet> arrived) {
        for (RowKey key : keys)
            if (!isOwn(key.table()))
                return readElsewhere(
                        keys.stream().map(RowKey::table).distinct().toList(),
                        there -> there.readAll(keys, fields, arrived));
        List<SessionState.Need> needs = new ArrayList<>(keys.size());
        var reads = new ReadSet();
        long least = 0;
        for (RowKey key : keys) {
            SessionState.Need need = state.need(key, overlay);
            needs.add(need);
            reads.add(new Selection(key.table(), fetched(fields, need)), key.key());
            least = Math.max(least, need.epoch());
        }
        return start(reads, least, read -> read.watchedBy(arrived))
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

    private CompletableFuture<Saved> write(Update update, boolean async) {
        if (!isOwn(update.row().table()))
            return routing.inJobOf(
                    List.of(update.row().table()), job -> through(job).write(update, async));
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
        CompletableFuture<Saved> answer = dispatcher.submit(call, timeout, begin(async));
        if (!options.pooled()) return answer;
        return answer.handle((saved, failure) -> call)
                .thenCompose(ended -> ended.moved)
                .thenCompose(done -> answer);
    }
}
