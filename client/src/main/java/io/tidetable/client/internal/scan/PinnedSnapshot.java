package io.tidetable.client.internal.scan;

import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowPage;
import io.tidetable.client.Schema;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.MapCall;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.catalog.Deadlines;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An epoch that every node has pinned under a lease, which is renewed until it is closed. */
public final class PinnedSnapshot implements Snapshot {
    private static final Duration LEASE = Duration.ofSeconds(30);
    private static final int TRIES = 10;
    private static final int READS = 5;

    /** A node keeps one cursor for each of these in a snapshot. */
    private record CursorId(int table, int partition) {}

    private final Set<CursorId> cursorsInUse = ConcurrentHashMap.newKeySet();
    private final Dispatcher dispatcher;
    private final Topology topology;

    private final long epoch;
    private final long scan = ThreadLocalRandom.current().nextLong();
    private final Future<?> renewal;

    private PinnedSnapshot(Dispatcher dispatcher, long epoch) {
        this.dispatcher = dispatcher;
        this.epoch = epoch;
        topology = dispatcher.view().topology();

        long period = LEASE.toMillis() / 5;
        renewal = dispatcher.loop().scheduleAtFixedRate(() -> pinAll(LEASE), period, period, TimeUnit.MILLISECONDS);
    }

    public static Snapshot take(Tidetable client, Dispatcher dispatcher) {
        return atNewestEpoch(client, dispatcher, epoch -> {
            PinnedSnapshot snapshot = new PinnedSnapshot(dispatcher, epoch);
            try {
                snapshot.pinAll(LEASE).forEach(Futures::await);
                return snapshot;
            } catch (RefusedException e) {
                snapshot.close();
                throw e;
            }
        });
    }

    /** Epochs stay readable for about a second, so the pins may come too late, and are then tried on a newer one. */
    static <T> T atNewestEpoch(Tidetable client, Dispatcher dispatcher, LongFunction<T> pin) {
        for (int tries = 1; ; tries++) {
            long epoch = client.session().sync();
            dispatcher.await(() -> dispatcher.submit(MapCall.current(dispatcher, epoch)));
            try {
                return pin.apply(epoch);
            } catch (RefusedException e) {
                if (e.reason() != Refusal.EPOCH_GONE || tries == TRIES) throw e;
            }
        }
    }

    /** An owner that is lost takes its old epochs with it, so a reader that this cuts off needs a new snapshot. */
    public static <T, E extends Exception> T read(Tidetable client, Reader<T, E> reader) throws E {
        for (int reads = 1; ; reads++) {
            try (Snapshot snapshot = client.snapshot()) {
                return reader.read(snapshot);
            } catch (RefusedException e) {
                if (!isCutOff(e) || reads == READS) throw e;
            }
        }
    }

    private static boolean isCutOff(RefusedException e) {
        return e.reason() == Refusal.NOT_OWNER || e.reason() == Refusal.EPOCH_GONE || e.reason() == Refusal.UNAVAILABLE;
    }

    @Override
    public long epoch() {
        return epoch;
    }

    @Override
    public Catalog catalog() {
        return topology.map().catalog();
    }

    @Override
    public void scan(String table, IntPredicate partitions, int threads, Consumer<RowPage> pages) {
        scan(topology.table(table), partitions, threads, pages);
    }

    @Override
    public void scanWithDeadlines(String table, int threads, Consumer<RowPage> pages) {
        Schema own = topology.table(table);
        scan(
                new Schema(own.name(), own.number(), Deadlines.insert(own.fields(), 0)),
                partition -> true,
                threads,
                pages);
    }

    private void scan(Schema schema, IntPredicate partitions, int threads, Consumer<RowPage> pages) {
        AtomicInteger next = new AtomicInteger();
        AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
        Runnable worker = () -> {
            try {
                for (int p; failure.get() == null && (p = next.getAndIncrement()) < topology.partitions(); )
                    if (partitions.test(p)) scanPartition(schema, p, pages);
            } catch (RuntimeException e) {
                failure.compareAndSet(null, e);
            }
        };
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        try {
            IntStream.range(0, threads)
                    .mapToObj(i -> CompletableFuture.runAsync(worker, pool))
                    .toList()
                    .forEach(Futures::await);
        } finally {
            pool.shutdown();
        }
        RuntimeException first = failure.get();
        if (first != null) throw first;
    }

    @Override
    public List<Reply.StreamOffset> streams() {
        return allPages(first -> Futures.await(
                        ask(topology.owner(0), Reply.Streams.class, id -> new Request.ScanStreams(id, scan, first)))
                .streams());
    }

    @Override
    public List<Reply.StreamChecksums> checksums() {
        return allPages(first -> Futures.await(
                        ask(topology.owner(0), Reply.Checksums.class, id -> new Request.ScanChecksums(id, scan, first)))
                .streams());
    }

    private static <T> List<T> allPages(IntFunction<List<T>> pageFrom) {
        List<T> all = new ArrayList<>();
        while (true) if (!all.addAll(pageFrom.apply(all.size()))) return all;
    }

    /** Waits a moment for the releases, which a client closed straight afterwards would not send. Leases end anyway. */
    @Override
    public void close() {
        renewal.cancel(false);
        CompletableFuture.allOf(pinAll(Duration.ZERO).toArray(CompletableFuture<?>[]::new))
                .orTimeout(1, TimeUnit.SECONDS)
                .handle((done, failure) -> true)
                .join();
    }

    private void scanPartition(Schema table, int partition, Consumer<RowPage> pages) {
        var cursor = new CursorId(table.number(), partition);
        if (!cursorsInUse.add(cursor)) {
            scanBySlices(table, partition, pages);
            return;
        }
        try {
            scanByCursor(table, partition, pages);
        } finally {
            cursorsInUse.remove(cursor);
        }
    }

    private void scanByCursor(Schema table, int partition, Consumer<RowPage> pages) {
        First<Reply.Page> first = first(partition, node -> page(node, table, partition, 0));
        Reply.Page reply = first.reply;
        for (int number = 1; ; number++) {
            if (reply.rows().length > 0) pages.accept(new RowPage(table, reply.rows()));
            if (reply.last()) return;
            reply = page(first.node, table, partition, number);
        }
    }

    /** Slower, but needs no cursor. */
    private void scanBySlices(Schema table, int partition, Consumer<RowPage> pages) {
        if (table.find(Deadlines.FIELD.name()) >= 0)
            throw RefusedException.invalid(
                    "a scan with deadlines cannot start beside another of its table in one snapshot");
        First<Reply.Slice> first = first(partition, node -> slice(node, table, partition, 0));
        for (Reply.Slice reply = first.reply; ; reply = slice(first.node, table, partition, reply.next())) {
            if (reply.rows().length > 0) pages.accept(new RowPage(table, reply.rows()));
            if (reply.next() >>> Integer.SIZE > 0) return;
        }
    }

    private record First<T>(String node, T reply) {}

    /** A node keeps a partition that moves away for as long as it is pinned, but one may have moved just before the pins. */
    private <T> First<T> first(int partition, Function<String, T> ask) {
        String owner = topology.owner(partition);
        try {
            return new First<>(owner, ask.apply(owner));
        } catch (RefusedException e) {
            if (e.reason() != Refusal.NOT_OWNER) throw e;
            Futures.await(dispatcher.submit(MapCall.any(dispatcher).onlyTo(owner)));
            String next = dispatcher.view().topology().owner(partition);
            if (next.equals(owner)) throw e;
            return new First<>(next, ask.apply(next));
        }
    }

    private Reply.Slice slice(String node, Schema table, int partition, long rank) {
        return Futures.await(
                ask(node, Reply.Slice.class, id -> new Request.ScanFrom(id, scan, table.number(), partition, rank)));
    }

    private Reply.Page page(String node, Schema table, int partition, int number) {
        boolean deadlines = table.find(Deadlines.FIELD.name()) >= 0;
        return Futures.await(ask(
                node,
                Reply.Page.class,
                id -> new Request.Scan(id, scan, table.number(), partition, number, deadlines)));
    }

    private List<CompletableFuture<Reply.Done>> pinAll(Duration lease) {
        return topology.addresses().stream()
                .map(node ->
                        ask(node, Reply.Done.class, id -> new Request.Pin(id, scan, epoch, (int) lease.toMillis())))
                .toList();
    }

    private <T extends Reply> CompletableFuture<T> ask(String node, Class<T> answer, LongFunction<Request> request) {
        return ask(dispatcher, node, answer, request);
    }

    static <T extends Reply> CompletableFuture<T> ask(
            Dispatcher dispatcher, String node, Class<T> answer, LongFunction<Request> request) {
        return dispatcher.submit(new NodeCall<>(dispatcher, answer, request)
                .onlyTo(node)
                .taking(dispatcher.options().timeout()));
    }
}
