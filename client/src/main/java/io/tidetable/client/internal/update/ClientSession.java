package io.tidetable.client.internal.update;

import io.tidetable.client.MultiReadResult;
import io.tidetable.client.ReadResult;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Saved;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.read.AcknowledgedEpoch;
import io.tidetable.client.internal.read.MultiRead;
import io.tidetable.client.internal.read.NewestEpoch;
import io.tidetable.client.internal.read.ReadCall;
import io.tidetable.client.internal.read.Writer;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.RowUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A view of a session's state, with a deadline and a choice of overlay. */
public final class ClientSession implements Session {
    /** How far behind the newest known epoch every working node can be taken to be. */
    private static final int SETTLED_EPOCHS = 2;

    private final Dispatcher dispatcher;
    private final SessionState state;
    private final AtomicInteger callsUnderWay;
    /** Null unless the caller has set one. */
    private final @Nullable Duration ownTimeout;

    private final Duration timeout;
    private final boolean overlay;
    private final @Nullable Writer writer;

    public ClientSession(Dispatcher dispatcher) {
        this(dispatcher, new SessionState(), new AtomicInteger(), null, false, null);
    }

    private ClientSession(
            Dispatcher dispatcher,
            SessionState state,
            AtomicInteger callsUnderWay,
            @Nullable Duration ownTimeout,
            boolean overlay,
            @Nullable Writer writer) {
        this.dispatcher = dispatcher;
        this.state = state;
        this.callsUnderWay = callsUnderWay;
        this.ownTimeout = ownTimeout;
        timeout = ownTimeout != null ? ownTimeout : dispatcher.options().timeout();
        this.overlay = overlay;
        this.writer = writer;
    }

    @Override
    public CompletableFuture<ReadResult> getAsync(RowKey key) {
        return read(key, true);
    }

    @Override
    public ReadResult get(RowKey key) {
        return dispatcher.await(() -> read(key, false));
    }

    @Override
    public CompletableFuture<MultiReadResult> getAllAsync(List<RowKey> keys) {
        return readAll(List.copyOf(keys), true, null);
    }

    @Override
    public CompletableFuture<MultiReadResult> getAllAsync(List<RowKey> keys, ObjIntConsumer<Row> arrived) {
        return readAll(List.copyOf(keys), true, arrived);
    }

    @Override
    public MultiReadResult getAll(List<RowKey> keys) {
        return dispatcher.await(() -> readAll(List.copyOf(keys), false, null));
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
        return found.thenApply(epoch -> {
            state.onRead(epoch);
            return epoch;
        });
    }

    @Override
    public long sync() {
        return dispatcher.await(this::syncAsync);
    }

    @Override
    public void advanceTo(long epoch) {
        state.onRead(epoch);
    }

    @Override
    public String token() {
        return state.token().print(dispatcher.view().topology().cluster());
    }

    @Override
    public void merge(String tokens) {
        long cluster = dispatcher.view().topology().cluster();
        state.merge(Arrays.stream(tokens.split(",", -1))
                .map(String::strip)
                .filter(text -> !text.isEmpty())
                .map(text -> Token.parse(text, cluster))
                .reduce(Token.EMPTY, Token::merge));
    }

    @Override
    public Session withTimeout(Duration limit) {
        return new ClientSession(dispatcher, state, callsUnderWay, limit, overlay, writer);
    }

    @Override
    public Session withOverlay() {
        return new ClientSession(dispatcher, state, callsUnderWay, ownTimeout, true, writer);
    }

    @Override
    public Session seeingUpdatesOf(String account) {
        return new ClientSession(dispatcher, state, callsUnderWay, ownTimeout, overlay, new Writer(account, false));
    }

    @Override
    public Session seeingUpdatesOrStale(String account) {
        return new ClientSession(dispatcher, state, callsUnderWay, ownTimeout, overlay, new Writer(account, true));
    }

    @Override
    public Session through(Tidetable client) {
        Dispatcher other = ((ClientSession) client.session()).dispatcher;
        if (client.map().cluster() != dispatcher.view().topology().cluster())
            throw new RefusedException(Refusal.OTHER_CLUSTER, "the session belongs to another cluster");
        return new ClientSession(other, state, callsUnderWay, ownTimeout, overlay, writer);
    }

    /** Counts a call in, and says whether it may be held: only if its caller shows that it does not wait for each answer. */
    private boolean begin(boolean async) {
        return callsUnderWay.getAndIncrement() > 0 && async;
    }

    private CompletableFuture<ReadResult> read(RowKey key, boolean async) {
        SessionState.Need need = state.need(key, overlay);
        var call = new ReadCall(dispatcher, key, need.epoch(), false, writer) {
            @Override
            public ReadResult present(ReadResult pure) {
                return observe(key, need, pure);
            }

            @Override
            public void onEnd() {
                callsUnderWay.decrementAndGet();
            }
        };
        return dispatcher.submit(call, timeout, begin(async));
    }

    private CompletableFuture<MultiReadResult> readAll(
            List<RowKey> keys, boolean async, @Nullable ObjIntConsumer<Row> arrived) {
        if (keys.isEmpty() || keys.size() > MultiRead.MAX_KEYS)
            return CompletableFuture.failedFuture(
                    RefusedException.invalid("a read takes 1 to " + MultiRead.MAX_KEYS + " keys, not " + keys.size()));
        List<SessionState.Need> needs =
                keys.stream().map(key -> state.need(key, overlay)).toList();
        long least = needs.stream().mapToLong(SessionState.Need::epoch).max().orElseThrow();
        return new MultiRead(dispatcher, keys, least, timeout, begin(async), writer, arrived)
                .start()
                .whenComplete((results, failure) -> callsUnderWay.decrementAndGet())
                .thenApply(pure -> join(IntStream.range(0, keys.size())
                        .mapToObj(i -> observe(keys.get(i), needs.get(i), pure.get(i)))
                        .toList()));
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

    private ReadResult observe(RowKey key, SessionState.Need need, ReadResult pure) {
        state.onRead(pure.epoch());
        if (need.overlay().isEmpty()) return pure;
        return Overlay.apply(pure, dispatcher.view().topology().table(key.table()), need.overlay());
    }

    private CompletableFuture<Saved> write(Update update, boolean async) {
        var call = new UpdateCall(dispatcher, update) {
            @Override
            public void onJudged(long epoch) {
                state.onRead(epoch);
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
        return dispatcher.submit(call, timeout, begin(async));
    }
}
