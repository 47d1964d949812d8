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
import io.tidetable.wire.Projection;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Selection;
import io.tidetable.wire.catalog.Deadlines;
import java.io.Reader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An epoch that every node has pinned under a lease, which is renewed until it is closed. */
public final class PinnedSnapshot implements Snapshot {
    private static final Duration LEASE = Duration.ofSeconds(30);
    private static final Duration WHOLE_PATIENCE = Duration.ofMinutes(1);
    private static final int TRIES = 10;
    private static final int READS = 5;

    /** A thread takes this many partitions of one owner at a time, so that a small table needs few requests. */
    private static final int MAX_PARTITIONS_PER_TASK = 32;

    private final Dispatcher dispatcher;
    private final Topology topology;

    private final long epoch;
    private final long scan;
    private final Future<?> renewal;
    private volatile List<Integer> unfinishedTables = List.of();
    private volatile boolean refusedTable;

    private PinnedSnapshot(Dispatcher dispatcher, long epoch) {
        this.dispatcher = dispatcher;
        this.epoch = epoch;
        scan = ThreadLocalRandom.current().nextLong();
        topology = dispatcher.view().topology();
        long period = LEASE.toMillis() / 5;
        renewal = dispatcher.loop().scheduleAtFixedRate(() -> pinAll(LEASE), period, period, TimeUnit.MILLISECONDS);
    }

    /** One that shares the other's lease, and refuses no table. */
    private PinnedSnapshot(PinnedSnapshot other) {
        dispatcher = other.dispatcher;
        epoch = other.epoch;
        scan = other.scan;
        topology = other.topology;
        renewal = other.renewal;
    }

    public static PinnedSnapshot take(Tidetable client, Dispatcher dispatcher) {
        return atNewestEpoch(() -> client.session().sync(), dispatcher, epoch -> {
            PinnedSnapshot snapshot = new PinnedSnapshot(dispatcher, epoch);
            try {
                snapshot.pin();
                return snapshot;
            } catch (RefusedException e) {
                snapshot.close();
                throw e;
            }
        });
    }

    private void pin() {
        var marks = ask(topology.owner(0), Reply.EpochTime.class, id -> new Request.GetEpochTime(id, epoch));
        pinAll(LEASE).forEach(Futures::await);
        Reply.EpochTime marked = Futures.await(marks);
        // A deploy marks earlier epochs too.
        if (marked.catalogVersion() < catalog().version())
            throw new RefusedException(Refusal.EPOCH_GONE, "a job is being deployed");
        unfinishedTables = marked.unfinishedTables();
    }

    /** Epochs stay readable for about a second, so the pins may come too late, and are then tried on a newer one. */
    static <T> T atNewestEpoch(LongSupplier newest, Dispatcher dispatcher, LongFunction<T> pin) {
        for (int tries = 1; ; tries++) {
            long epoch = newest.getAsLong();
            dispatcher.await(() -> dispatcher.submit(MapCall.current(dispatcher, epoch)));
            try {
                return pin.apply(epoch);
            } catch (RefusedException e) {
                if (e.reason() != Refusal.EPOCH_GONE || tries == TRIES) throw e;
            }
        }
    }

    /** An owner that is lost takes its old epochs with it, so a reader that this cuts off needs a new snapshot. */
    public static <T, E extends Exception> T read(Tidetable client, Dispatcher dispatcher, Reader<T, E> reader)
            throws E {
        long deadlineNanos = System.nanoTime() + WHOLE_PATIENCE.toNanos();
        for (int reads = 1; ; ) {
            try (PinnedSnapshot snapshot = take(client, dispatcher)) {
                try {
                    return reader.read(snapshot);
                } catch (RefusedException e) {
                    // The next snapshot waits for a later tick.
                    if (!snapshot.refusedTable || System.nanoTime() - deadlineNanos > 0) throw e;
                }
            } catch (RefusedException e) {
                if (!isCutOff(e) || reads++ == READS) throw e;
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
    public long lease() {
        return scan;
    }

    @Override
    public void release(List<Integer> partitions) {
        // Standbys may keep the epoch too. A node that misses this keeps it until the snapshot is closed.
        for (String node : topology.addresses()) {
            var unused = ask(node, Reply.Done.class, id -> new Request.Unpin(id, scan, partitions));
        }
    }

    @Override
    public Catalog catalog() {
        return topology.map().catalog();
    }

    @Override
    public void requireWhole(String table) {
        if (!unfinishedTables.contains(topology.table(table).number())) return;
        refusedTable = true;
        throw new RefusedException(
                Refusal.BUSY,
                ("table '%s' is not whole at epoch %d: it is still taking in existing rows, its timers, windows or expiries are paused"
                                + " or catching up, it rests on a copy that is behind, or status asks for an accept-clock")
                        .formatted(table, epoch));
    }

    @Override
    public Snapshot asItStands() {
        return new PinnedSnapshot(this);
    }

    @Override
    public void scan(String table, IntPredicate partitions, int threads, Consumer<RowPage> pages) {
        requireWhole(table);
        scan(topology.table(table), partitions, threads, pages);
    }

    @Override
    public void scanWithDeadlines(String table, int threads, Consumer<RowPage> pages) {
        requireWhole(table);
        Schema own = topology.table(table);
        scan(
                new Schema(own.name(), own.number(), Deadlines.insert(own.fields(), 0)),
                partition -> true,
                threads,
                pages);
    }

    @Override
    public Iterator<byte[]> keys(String table, int partition) {
        requireWhole(table);
        Schema schema = topology.table(table);
        var noFields = new Selection(schema.number(), List.of(), new byte[0], Projection.of(new BitSet()), false);
        return new PartKeys(
                schema,
                new PartStream(
                        dispatcher,
                        topology.owner(partition),
                        new Request.Query.Pinned(scan),
                        noFields,
                        List.of(partition),
                        0));
    }

    private void scan(Schema schema, IntPredicate partitions, int threads, Consumer<RowPage> pages) {
        Selection selection = Selection.allOf(schema.number(), schema.find(Deadlines.FIELD.name()) >= 0);
        Queue<PartStream> tasks = new ConcurrentLinkedQueue<>(tasks(selection, partitions, threads));
        AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
        Runnable worker = () -> {
            try {
                for (PartStream task; (task = tasks.poll()) != null; )
                    while (failure.get() == null && task.hasNext()) {
                        byte[] rows = task.next(Request.Query.UNLIMITED).rows();
                        if (rows.length > 0) pages.accept(new RowPage(schema, rows));
                    }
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

    /** The owners take turns, so that the threads keep all of them at work. */
    private List<PartStream> tasks(Selection selection, IntPredicate wanted, int threads) {
        Map<String, List<Integer>> owners = topology.byOwner(wanted);
        int all = owners.values().stream().mapToInt(List::size).sum();
        int size = Math.max(1, Math.min(MAX_PARTITIONS_PER_TASK, all / (4 * threads)));
        List<PartStream> tasks = new ArrayList<>();
        for (int from = 0; !owners.isEmpty(); from += size) {
            int to = from + size;
            for (var owner : owners.entrySet()) {
                List<Integer> some = owner.getValue()
                        .subList(from, Math.min(to, owner.getValue().size()));
                tasks.add(
                        new PartStream(dispatcher, owner.getKey(), new Request.Query.Pinned(scan), selection, some, 0));
            }
            owners.values().removeIf(partitions -> partitions.size() <= to);
        }
        return tasks;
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
