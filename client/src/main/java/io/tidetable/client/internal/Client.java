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
import io.tidetable.client.Futures;
import io.tidetable.client.HomeNode;
import io.tidetable.client.JobId;
import io.tidetable.client.Jobs;
import io.tidetable.client.Listing;
import io.tidetable.client.Operator;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Query;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TimedKey;
import io.tidetable.client.internal.admin.ClientAdmin;
import io.tidetable.client.internal.admin.JobDeploys;
import io.tidetable.client.internal.admin.Reports;
import io.tidetable.client.internal.erasure.JointEraser;
import io.tidetable.client.internal.jobs.JobClients;
import io.tidetable.client.internal.net.Call;
import io.tidetable.client.internal.net.ClusterView;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.JobRoute;
import io.tidetable.client.internal.net.Link;
import io.tidetable.client.internal.net.MapCall;
import io.tidetable.client.internal.produce.SendCall;
import io.tidetable.client.internal.produce.StreamBatch;
import io.tidetable.client.internal.produce.StreamProducer;
import io.tidetable.client.internal.read.ReadLists;
import io.tidetable.client.internal.scan.PinnedSnapshot;
import io.tidetable.client.internal.update.ClientSession;
import io.tidetable.client.internal.update.Routing;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Status;
import io.tidetable.wire.Usage;
import io.tidetable.wire.batch.StreamState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link Tidetable}. Nothing in this package is for users. */
public final class Client implements Tidetable {
    private static final Duration CURRENT_MAP_WAIT = Duration.ofNanos(2 * Call.GRACE_NANOS);
    private static final int KEY_DATE_INTERVALS = 10;

    private final ClientOptions.Network network;
    private final Dispatcher dispatcher;
    private final ReadLists readLists;
    private final Client main;
    private final JobClients jobs;

    /** Whether this is the client that its user connected, with which the others end. */
    private volatile boolean ownsCluster;

    private volatile long askedForDeploysNanos = System.nanoTime();
    private final Set<Producer> producers = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean closed = new AtomicBoolean();

    private Client(ClientOptions options) {
        options.addresses().forEach(Link::parse);
        network = Objects.requireNonNullElseGet(options.network(), Client::ownNetwork);
        dispatcher = new Dispatcher(options, network, null);
        readLists = new ReadLists(dispatcher);
        main = this;
        jobs = new JobClients(
                this, dispatcher, route -> new Client(this, route).connected(), job -> ((Client) job).disconnect());
    }

    /** A named job's client shares main's event loop. That job's rows are in another process than its node. */
    private Client(Client main, JobRoute route) {
        this.main = main;
        jobs = main.jobs;
        network = new ClientOptions.Network(main.dispatcher.loop(), main.network.channelType());
        ClientOptions options = main.dispatcher.options().withEventLoops(network.loops(), network.channelType());
        HomeNode home = options.home();
        if (home != null) options = options.withHome(home.bySocketAt(route.processOn(home.address())));
        dispatcher = new Dispatcher(options, network, route);
        readLists = new ReadLists(dispatcher);
    }

    public static Operator unconnected(ClientOptions options) {
        Client main = new Client(options);
        main.ownsCluster = true;
        return main;
    }

    public static CompletableFuture<Tidetable> connect(ClientOptions options) {
        Client main = new Client(options);
        return main.connected()
                .thenCompose(connected -> main.jobAsync(options.job()))
                .whenComplete((client, failure) -> {
                    if (failure != null) main.abort();
                    else ((Client) client).ownsCluster = true;
                });
    }

    private CompletableFuture<Tidetable> connected() {
        return firstMap().<Tidetable>thenApply(done -> this).whenComplete((connected, failure) -> {
            if (failure != null) disconnect();
        });
    }

    /** A current map is tried for briefly. Without a quorum there is none, and a node's last one serves for stale reads. */
    private CompletableFuture<?> firstMap() {
        return dispatcher
                .submit(MapCall.any(dispatcher))
                .thenCompose(first -> first instanceof Reply.ClusterMap map && map.cutOff()
                        ? tryCurrentMap()
                        : CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<Void> tryCurrentMap() {
        return dispatcher
                .submit(MapCall.current(dispatcher, 0), CURRENT_MAP_WAIT, false)
                .handle((map, none) -> null);
    }

    @Override
    public ClientSession session() {
        return new ClientSession(readLists, new Routing(this, jobs));
    }

    @Override
    public JobId jobId() {
        return dispatcher.view().job();
    }

    @Override
    public CompletableFuture<Tidetable> jobAsync(String name) {
        return jobs.named(name);
    }

    @Override
    public CompletableFuture<Tidetable> jobOfAsync(String table) {
        return jobs.followHome().thenCompose(done -> byKnownMaps(table));
    }

    private CompletableFuture<Tidetable> byKnownMaps(String table) {
        return hasTable(table) ? CompletableFuture.completedFuture(this) : jobs.ofTable(this, table);
    }

    @Override
    public CompletableFuture<Tidetable> jobOfSourceAsync(String source) {
        return jobs.ofSource(source);
    }

    @Override
    public @Nullable Tidetable connectedJobOf(String table) {
        return !jobId().isMain() && hasTable(table) ? this : jobs.connectedTo(table);
    }

    @Override
    public boolean hasTable(String table) {
        return dispatcher.view().topology().hasTable(table);
    }

    @Override
    public Jobs jobs() {
        return new JobDeploys(jobs, main.dispatcher);
    }

    @Override
    public CompletableFuture<DatedKey> newKey() {
        ClusterView view = dispatcher.view();
        // A key that is dated by an old epoch would have that much less to live.
        boolean current = view.epochAgeNanos(System.nanoTime())
                < KEY_DATE_INTERVALS * view.topology().intervalNanos();
        return (current ? CompletableFuture.<Void>completedFuture(null) : refresh())
                .thenApply(done ->
                        new DatedKey(view.topology().cluster(), view.epoch(), UUID.fromString(TimedKey.next())));
    }

    @Override
    public CompletableFuture<Void> whenEverywhere(long epoch) {
        return readLists.spread().await(epoch).copy();
    }

    @Override
    public CompletableFuture<Void> whenRevealed(long epoch) {
        return readLists.reveals().await(epoch).copy();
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
        if (mayWaitForMap()) followDeploys();
        if (!hasTable(name) && !dispatcher.loop().inEventLoop())
            return jobOf(name).table(name);
        if (map().withheld().tables().contains(name) && mayWaitForMap()) Futures.await(tryCurrentMap());
        return dispatcher.view().topology().table(name);
    }

    @Override
    public Schema source(String name) {
        if (!mayWaitForMap()) return ownSource(name);
        if (hasMovedAway(name)) return Futures.await(jobs.ofSource(name)).ownSource(name);
        if (map().withheld().sources().contains(name)) Futures.await(tryCurrentMap());
        return ownSource(name);
    }

    /** A client that makes no calls hears of no deploy. It asks once an interval at most, since programs look up schemas in loops. */
    private void followDeploys() {
        long intervalNanos = dispatcher.view().topology().intervalNanos();
        if (System.nanoTime() - askedForDeploysNanos < intervalNanos) return;
        Futures.await(tryCurrentMap());
        askedForDeploysNanos = System.nanoTime();
    }

    /** A client inside a node hears of deploys from that node. */
    private boolean mayWaitForMap() {
        return dispatcher.options().home() == null && !dispatcher.loop().inEventLoop();
    }

    @Override
    public Schema ownSource(String name) {
        return dispatcher.view().topology().source(name);
    }

    @Override
    public Producer producer(ProducerOptions options) {
        if (closed.get()) throw dispatcher.closedRefusal();
        // A producer stays with its job, and the source may have moved since the last map.
        if (mayWaitForMap()) Futures.await(tryCurrentMap());
        if (isAnotherJobs(options.source()) && !dispatcher.loop().inEventLoop()) {
            Tidetable reader = Futures.await(jobs.ofSource(options.source()));
            if (!reader.jobId().isMain()) return reader.producer(options);
        }
        if (!jobId().isMain()) jobs.mixEpochs();
        Producer producer = new StreamProducer(dispatcher, options, producers::remove);
        producers.add(producer);
        return producer;
    }

    @Override
    public CompletableFuture<Reply.Committed> send(
            String stream, long from, long to, EventBatch batch, StreamState state) {
        try {
            dispatcher.view().topology().requireSource(batch.source());
            if (!jobId().isMain() && batch.count() > 0) jobs.mixEpochs();
            return new SendCall(dispatcher, StreamBatch.of(stream, from, to, batch, state, false), batch.predecessors())
                    .submit();
        } catch (RefusedException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public CompletableFuture<Reply.StreamOffset> stream(String source, String stream) {
        // The source may have moved since the last map.
        return streamByKnownMap(source, stream)
                .exceptionallyCompose(failure ->
                        Futures.cause(failure) instanceof RefusedException refused && refused.restsOnCatalog()
                                ? tryCurrentMap()
                                        .thenCompose(done -> hasMovedAway(source)
                                                ? streamByKnownMap(source, stream)
                                                : CompletableFuture.failedFuture(failure))
                                : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Reply.StreamOffset> streamByKnownMap(String source, String stream) {
        return isAnotherJobs(source) && !jobs.directory().jobs().isEmpty()
                ? jobs.ofSource(source).thenCompose(reader -> ((Client) reader).ownStream(source, stream))
                : ownStream(source, stream);
    }

    /** Whoever has asked for a named job's client means that job's sources alone. */
    private boolean isAnotherJobs(String source) {
        return (jobId().isMain() && map().catalog().sourceIndex(source) < 0) || hasMovedAway(source);
    }

    /** The catalog of main keeps the sources that it no longer reads. A client inside a node has chosen its job, and still means those. */
    private boolean hasMovedAway(String source) {
        return jobId().isMain() && dispatcher.options().home() == null && jobs.isOnlyNamedJobs(source);
    }

    private CompletableFuture<Reply.StreamOffset> ownStream(String source, String stream) {
        Schema schema = ownSource(source);
        return send(stream, 0, new EventBatch(schema))
                .thenApply(at -> new Reply.StreamOffset(schema.number(), stream, at.nextOffset(), at.state()));
    }

    @Override
    public <T, E extends Exception> T withSnapshot(Snapshot.Reader<T, E> reader) throws E {
        return PinnedSnapshot.read(this, dispatcher, reader);
    }

    @Override
    public Listing list(String table, Predicate<Listing.Entry> keep, int limit, long cursor) {
        return session().query(Query.of(table).limit(limit).after(cursor), keep);
    }

    @Override
    public Erasure erase(List<RowKey> rows) {
        return erasures().erase(rows);
    }

    @Override
    public void resumeErasure(long number, List<RowKey> rows) {
        erasures().resume(number, rows);
    }

    @Override
    public void spareInErasure(long number, String table) {
        erasures().spare(number, table);
    }

    @Override
    public Erasure.Progress erasure(long number) {
        if (number < 1) throw RefusedException.invalid("there has been no erasure " + number);
        return erasures().progress(number);
    }

    @Override
    public CompletableFuture<OutputPage> readOutputAsync(String output, OutputCursor cursor, int limit, Duration wait) {
        return session().readOutputAsync(output, cursor, limit, wait);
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
        return reports().status();
    }

    @Override
    public CompletableFuture<Status> status(String job) {
        return reports().status(job);
    }

    @Override
    public CompletableFuture<String> metrics(String job, String address) {
        return reports().metrics(job, address);
    }

    @Override
    public CompletableFuture<Usage> usage(String address) {
        return reports().usage(address);
    }

    private Reports reports() {
        return new Reports(dispatcher, job -> jobs.named(job).thenApply(client -> ((Client) client).dispatcher));
    }

    private JointEraser erasures() {
        return new JointEraser(this, jobs, job -> ((Client) job).dispatcher);
    }

    @Override
    public Admin admin() {
        return new ClientAdmin(this, dispatcher, this::erasures);
    }

    @Override
    public void close() {
        RuntimeException first = null;
        for (Producer producer : dispatcher.loop().isShuttingDown() ? List.<Producer>of() : openProducers()) {
            try {
                producer.close();
            } catch (RuntimeException e) {
                if (first == null) first = e;
                else first.addSuppressed(e);
            }
        }
        if (ownsCluster) abort();
        if (first != null) throw first;
    }

    private List<Producer> openProducers() {
        List<Producer> open = new ArrayList<>(ownsCluster ? main.producers : producers);
        if (ownsCluster) jobs.connected().forEach(job -> open.addAll(((Client) job).producers));
        return open;
    }

    @Override
    public void abort() {
        if (ownsCluster) main.disconnect();
        else producers.forEach(Producer::abort);
    }

    private void disconnect() {
        if (closed.getAndSet(true) || dispatcher.loop().isShuttingDown()) return;
        producers.forEach(Producer::abort);
        dispatcher.close();
        if (jobId().isMain()) jobs.abort();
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
