package io.tidetable.client.internal;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidetable.client.Admin;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.DatedKey;
import io.tidetable.client.Erasure;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Listing;
import io.tidetable.client.Operator;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.client.Session;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.internal.admin.ClientAdmin;
import io.tidetable.client.internal.admin.Eraser;
import io.tidetable.client.internal.net.Call;
import io.tidetable.client.internal.net.ClusterView;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.Link;
import io.tidetable.client.internal.net.MapCall;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.client.internal.produce.SendCall;
import io.tidetable.client.internal.produce.StreamBatch;
import io.tidetable.client.internal.produce.StreamProducer;
import io.tidetable.client.internal.read.EpochSpread;
import io.tidetable.client.internal.read.ReadLists;
import io.tidetable.client.internal.scan.Lister;
import io.tidetable.client.internal.scan.OutputRead;
import io.tidetable.client.internal.scan.PinnedSnapshot;
import io.tidetable.client.internal.update.ClientSession;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import io.tidetable.wire.StreamState;
import io.tidetable.wire.Usage;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/** The implementation of {@link Tidetable}. Nothing in this package is for users. */
public final class Client implements Tidetable {
    /** A node that reaches no controller takes about this long to fall back on its own view. */
    private static final Duration STATUS_WAIT = Duration.ofSeconds(2);

    private static final Duration CURRENT_MAP_WAIT = Duration.ofNanos(2 * Call.GRACE_NANOS);
    private static final int KEY_DATE_INTERVALS = 10;

    private final ClientOptions.Network network;
    private final Dispatcher dispatcher;
    private final ReadLists readLists;
    private final EpochSpread spread;
    private final Set<Producer> producers = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean closed = new AtomicBoolean();

    private Client(ClientOptions options) {
        options.addresses().forEach(Link::parse);
        network = Objects.requireNonNullElseGet(options.network(), Client::ownNetwork);
        dispatcher = new Dispatcher(options, network);
        readLists = new ReadLists(dispatcher);
        spread = new EpochSpread(dispatcher);
    }

    public static Operator unconnected(ClientOptions options) {
        return new Client(options);
    }

    public static CompletableFuture<Tidetable> connect(ClientOptions options) {
        Client client = new Client(options);
        return client.firstMap().<Tidetable>thenApply(done -> client).whenComplete((connected, failure) -> {
            if (failure != null) client.close();
        });
    }

    /** A current map is tried for briefly. Without a quorum there is none, and a node's last one serves for stale reads. */
    private CompletableFuture<?> firstMap() {
        return dispatcher
                .submit(MapCall.any(dispatcher))
                .thenCompose(first -> first instanceof Reply.ClusterMap map && map.cutOff()
                        ? dispatcher
                                .submit(MapCall.current(dispatcher, 0), CURRENT_MAP_WAIT, false)
                                .exceptionally(none -> first)
                        : CompletableFuture.completedFuture(first));
    }

    @Override
    public Session session() {
        return new ClientSession(readLists);
    }

    @Override
    public CompletableFuture<DatedKey> newKey() {
        ClusterView view = dispatcher.view();
        // A key that is dated by an old epoch would have that much less to live.
        boolean current = view.epochAgeNanos(System.nanoTime())
                < KEY_DATE_INTERVALS * view.topology().intervalNanos();
        return (current ? CompletableFuture.<Void>completedFuture(null) : refresh())
                .thenApply(done -> new DatedKey(view.topology().cluster(), view.epoch(), UUID.randomUUID()));
    }

    @Override
    public CompletableFuture<Void> whenEverywhere(long epoch) {
        return spread.await(epoch).copy();
    }

    @Override
    public Reply.ClusterMap map() {
        return dispatcher.view().topology().map();
    }

    @Override
    public CompletableFuture<Void> refresh() {
        return dispatcher.submit(MapCall.current(dispatcher, 0)).thenAccept(map -> {});
    }

    @Override
    public Schema table(String name) {
        return dispatcher.view().topology().table(name);
    }

    @Override
    public Schema source(String name) {
        return dispatcher.view().topology().source(name);
    }

    @Override
    public Producer producer(ProducerOptions options) {
        if (closed.get()) throw Dispatcher.closedRefusal();
        Producer producer = new StreamProducer(dispatcher, options, producers::remove);
        producers.add(producer);
        return producer;
    }

    @Override
    public CompletableFuture<Reply.Committed> send(
            String stream, long from, long to, EventBatch batch, StreamState state) {
        try {
            return dispatcher.submit(new SendCall(dispatcher, StreamBatch.of(stream, from, to, batch, state, false)));
        } catch (RefusedException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public CompletableFuture<Reply.StreamOffset> stream(String source, String stream) {
        Schema schema = source(source);
        return send(stream, 0, new EventBatch(schema))
                .thenApply(at -> new Reply.StreamOffset(schema.number(), stream, at.nextOffset(), at.state()));
    }

    @Override
    public <T, E extends Exception> T withSnapshot(Snapshot.Reader<T, E> reader) throws E {
        return PinnedSnapshot.read(this, reader);
    }

    @Override
    public Listing list(String table, Predicate<Listing.Entry> keep, int limit, long cursor) {
        return Lister.page(this, dispatcher, table, keep, limit, cursor);
    }

    @Override
    public Erasure erase(List<RowKey> rows) {
        return new Eraser(this, dispatcher).erase(rows);
    }

    @Override
    public void resumeErasure(long number, List<RowKey> rows) {
        new Eraser(this, dispatcher).resume(number, rows);
    }

    @Override
    public Erasure.Progress erasure(long number) {
        if (number < 1) throw RefusedException.invalid("there has been no erasure " + number);
        return new Eraser(this, dispatcher).progress(number);
    }

    @Override
    public CompletableFuture<OutputPage> readOutputAsync(String output, OutputCursor cursor, int limit, Duration wait) {
        return OutputRead.start(dispatcher, output, cursor, limit, wait);
    }

    @Override
    public OutputPage readOutput(String output, OutputCursor cursor, int limit, Duration wait) {
        return dispatcher.await(() -> readOutputAsync(output, cursor, limit, wait));
    }

    @Override
    public Snapshot snapshot() {
        return PinnedSnapshot.take(this, dispatcher);
    }

    @Override
    public CompletableFuture<Status> status() {
        var call = new NodeCall<>(dispatcher, Reply.StatusReport.class, Request.GetStatus::new);
        return dispatcher.submit(call.taking(STATUS_WAIT)).thenApply(Reply.StatusReport::status);
    }

    @Override
    public CompletableFuture<Usage> usage(String address) {
        var call = new NodeCall<>(dispatcher, Reply.UsageReport.class, Request.GetUsage::new);
        return dispatcher.submit(call.onceTo(address).taking(STATUS_WAIT)).thenApply(Reply.UsageReport::usage);
    }

    @Override
    public Admin admin() {
        return new ClientAdmin(this, dispatcher);
    }

    @Override
    public void close() {
        RuntimeException first = null;
        for (Producer producer : dispatcher.loop().isShuttingDown() ? Set.<Producer>of() : producers) {
            try {
                producer.close();
            } catch (RuntimeException e) {
                if (first == null) first = e;
                else first.addSuppressed(e);
            }
        }
        abort();
        if (first != null) throw first;
    }

    @Override
    public void abort() {
        if (closed.getAndSet(true) || dispatcher.loop().isShuttingDown()) return;
        producers.forEach(Producer::abort);
        dispatcher.close();
        if (dispatcher.options().network() == null) {
            // The quiet period lets a call that raced with this one still be refused on the loop.
            var unused = network.loops().shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS);
        }
    }

    private static ClientOptions.Network ownNetwork() {
        var threads = new DefaultThreadFactory("tidetable-client", true);
        return new ClientOptions.Network(
                new MultiThreadIoEventLoopGroup(1, threads, NioIoHandler.newFactory()), NioSocketChannel.class);
    }
}
