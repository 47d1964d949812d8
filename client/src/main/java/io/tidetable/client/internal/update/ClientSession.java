package io.tidetable.client.internal.update;

import io.tidetable.client.Futures;
import io.tidetable.client.History;
import io.tidetable.client.JobId;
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
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.client.Watch;
import io.tidetable.client.internal.derived.HistoryRead;
import io.tidetable.client.internal.net.Deadline;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.read.AcknowledgedEpoch;
import io.tidetable.client.internal.read.MultiRead;
import io.tidetable.client.internal.read.NewestEpoch;
import io.tidetable.client.internal.read.ReadLists;
import io.tidetable.client.internal.watch.RowWatch;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.catalog.Outputs;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A view of a session's state, with a deadline and a choice of overlay. It finds each call's job, where {@link CallsInJob} makes the call. */
public final class ClientSession implements Session {

    /** The part of a call that runs in the job of its tables. */
    private interface Step<T> {
        CompletableFuture<T> run(ClientSession there, Deadline deadline);
    }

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
    private final CallsInJob calls;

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
        calls = new CallsInJob(lists, state, callsUnderWay, overlay, options);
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
        return read(
                tablesOf(reads),
                (there, deadline) -> there.calls.start(
                        reads, there.state.leastEpoch(reads), deadline, read -> read.watchedBy(arrived)));
    }

    @Override
    public CompletableFuture<RowSet> readEachAsync(ReadSet reads) {
        Step<RowSet> each = (there, deadline) ->
                there.calls.start(reads, there.state.leastEpoch(reads), deadline, MultiRead::failingApart);
        // A row of an unknown table, or of another job than the first row's, fails by itself.
        boolean elsewhere =
                reads.size() > 0 && routing.isNamedJobs(reads.selection(0).table());
        return read(elsewhere ? List.of(reads.selection(0).table()) : List.of(), each);
    }

    @Override
    public RowSet read(ReadSet reads) {
        return dispatcher.await(() -> readAsync(reads));
    }

    @Override
    public Watch watch(ReadSet reads) {
        List<String> tables = tablesOf(reads);
        Step<RowWatch.Look> look = (there, deadline) -> there.calls
                .start(reads, there.state.leastEpoch(reads), deadline, read -> read)
                .thenApply(rows -> new RowWatch.Look(there.jobId(), there.lists.ticks(), rows));
        return new RowWatch(reads, dispatcher, () -> read(tables, look));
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
        return state.owedSync()
                .settleBy(() -> calls.moveTo(AcknowledgedEpoch.find(dispatcher, ownTimeout)))
                .thenApply(this::oweOtherJobs);
    }

    @Override
    public CompletableFuture<Long> catchUpAsync() {
        return calls.moveTo(NewestEpoch.poll(dispatcher)
                        .exceptionallyCompose(unanswered -> AcknowledgedEpoch.orNewest(dispatcher, ownTimeout)))
                .thenApply(this::oweOtherJobs);
    }

    /** A pool catches up in each job by itself. Otherwise each new connection would hold up the others' reads. */
    private long oweOtherJobs(long epoch) {
        if (!options.pooled()) positions.onSyncedIn(jobId().number());
        return epoch;
    }

    @Override
    public long sync() {
        return dispatcher.await(this::syncAsync);
    }

    @Override
    public Listing query(Query query) {
        return query(query, row -> true);
    }

    /** @param keep a further filter of an unordered query's rows, which runs in the client */
    public Listing query(Query query, Predicate<Listing.Entry> keep) {
        return blocking(query.table(), (there, deadline) -> there.query(query, keep, deadline));
    }

    @Override
    public History history(RowKey key) {
        return blocking(key.table(), (there, deadline) -> HistoryRead.of(there.derived(deadline), key, 0))
                .history();
    }

    @Override
    public ReadResult getAsOf(RowKey key, long timeMillis, List<String> fields) {
        return blocking(key.table(), (there, deadline) -> HistoryRead.of(there.derived(deadline), key, timeMillis))
                .asOf(timeMillis, fields);
    }

    /** Runs a read of several steps on the caller's thread, in the job of its table. */
    private <T> T blocking(String table, BiFunction<CallsInJob, Deadline, T> read) {
        List<String> tables = List.of(table);
        Deadline deadline = Deadline.after(timeout);
        for (boolean first = true; ; first = false) {
            ClientSession there = dispatcher.await(
                    () -> inJobOf(tables, deadline, synced((found, left) -> CompletableFuture.completedFuture(found))));
            try {
                return read.apply(there.calls, deadline);
            } catch (RefusedException e) {
                if (!first || !there.routing.hasLost(tables)) throw e;
            }
        }
    }

    @Override
    public CompletableFuture<OutputPage> readOutputAsync(String output, OutputCursor cursor, int limit, Duration wait) {
        return read(List.of(Outputs.PREFIX + output), (there, deadline) -> {
            if (jobId().isMain() && !there.jobId().isMain()) routing.jobs().mixEpochs();
            return there.calls.readOutput(there.routing.client(), output, cursor, limit, wait, deadline);
        });
    }

    @Override
    public JobId jobId() {
        return dispatcher.view().job();
    }

    @Override
    public void advanceTo(long epoch) {
        // A sync in every job reaches the epoch, whichever job's it is.
        if (jobId().isMain() && routing.jobs().mixesEpochs()) positions.oweAll();
        else state.onRead(epoch);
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

    private static List<String> tablesOf(ReadSet reads) {
        Set<String> tables = new LinkedHashSet<>();
        String last = null;
        for (int i = 0; i < reads.size(); i++) {
            String table = reads.selection(i).table();
            if (!table.equals(last)) tables.add(table);
            last = table;
        }
        return List.copyOf(tables);
    }

    private <T> CompletableFuture<T> read(List<String> tables, Step<T> read) {
        return call(tables, synced(read));
    }

    /** Every kind of read passes through here, and so first makes up the sync that its job is owed. */
    private static <T> Step<T> synced(Step<T> read) {
        return (there, deadline) -> there.state.owedSync().isOwed()
                ? there.calls.makeUpSync(deadline).thenCompose(done -> read.run(there, deadline))
                : read.run(there, deadline);
    }

    /** Runs a call in the job of its tables, and once more if it was refused by a job that has lost them. */
    private <T> CompletableFuture<T> call(List<String> tables, Step<T> step) {
        var result = new CompletableFuture<T>();
        attempt(tables, step, Deadline.after(timeout), true, result);
        return result;
    }

    private <T> void attempt(
            List<String> tables, Step<T> step, Deadline deadline, boolean first, CompletableFuture<T> result) {
        var chosen = new AtomicReference<ClientSession>();
        var unused = inJobOf(tables, deadline, (there, left) -> {
                    chosen.set(there);
                    return step.run(there, left);
                })
                .whenComplete((value, failure) -> {
                    ClientSession there = chosen.get();
                    if (failure == null) result.complete(value);
                    else if (first
                            && there != null
                            && Futures.cause(failure) instanceof RefusedException
                            && there.routing.hasLost(tables)) attempt(tables, step, deadline, false, result);
                    else result.completeExceptionally(Futures.cause(failure));
                });
    }

    private <T> CompletableFuture<T> inJobOf(List<String> tables, Deadline deadline, Step<T> step) {
        if (routing.hasAll(tables)) return step.run(this, deadline);
        return deadline.limit(routing.jobOf(tables), dispatcher, "the table's job was not found in time")
                .thenCompose(job -> step.run(through(job), deadline));
    }

    private CompletableFuture<ReadResult> readOne(RowKey key, @Nullable List<String> fields, boolean async) {
        return read(List.of(key.table()), (there, deadline) -> there.calls.read(key, fields, async, deadline));
    }

    private CompletableFuture<MultiReadResult> readAll(
            List<RowKey> keys, @Nullable List<String> fields, @Nullable ObjIntConsumer<RowSet> arrived) {
        return read(
                keys.stream().map(RowKey::table).distinct().toList(),
                (there, deadline) -> there.calls.readAll(keys, fields, arrived, deadline));
    }

    private CompletableFuture<Saved> write(Update update, boolean async) {
        return call(
                List.of(update.row().table()),
                (there, deadline) ->
                        update.suits(there.dispatcher.view().topology().cluster())
                                ? there.calls.write(update, async, deadline)
                                : withOtherJobsKey(update, deadline)
                                        .thenCompose(keyed -> there.calls.write(keyed, async, deadline)));
    }

    /** The key of another cluster or of a removed job stays as it is, to be refused: a restore may have brought its update here. */
    private CompletableFuture<Update> withOtherJobsKey(Update update, Deadline deadline) {
        return deadline.limit(
                        routing.jobs().anyMatch(job -> update.suits(job.map().cluster())),
                        dispatcher,
                        "the job that made this key was not found in time")
                .thenApply(found -> found ? update.withKeyByTime() : update);
    }
}
