package io.tidetable.client.internal.scan;

import io.tidetable.client.Futures;
import io.tidetable.client.Listing;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowPage;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.MapCall;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.client.internal.read.NewestEpoch;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;

/**
 * Makes one page of a listing. Only the nodes' pin of its epoch is kept between pages, so any client can make the next.
 * The cursor has 53 bits, since some Redis clients hold it in a double, and a rounded one would leave rows out:
 *
 * <pre>
 * | the epoch's low bits: 15 | partition, and the high bits of the next row's {@link Partitioning#rank}: 38 |
 * </pre>
 *
 * So a page ends only at a multiple of {@link #step}.
 */
public final class Lister {
    private static final int PLACE_BITS = 38;
    private static final long EPOCH_MASK = (1 << 15) - 1;
    private static final Duration LEASE = Duration.ofSeconds(60);
    /** A filter that few rows pass must not keep its caller waiting, so a page ends after this time. */
    private static final Duration PAGE_TIME = Duration.ofSeconds(1);

    private static final int MAX_AHEAD = 64;

    private final Dispatcher dispatcher;
    private final Schema table;
    private final Predicate<Listing.Entry> keep;
    private final long epoch;
    private final long step;
    private final List<Listing.Entry> rows = new ArrayList<>();
    /** The first slices of the partitions after the one at {@link #place}, so that a small table takes few round trips. */
    private final Deque<CompletableFuture<Reply.Slice>> ahead = new ArrayDeque<>();
    /** The partition and rank of the next row. A partition's last rank is followed by the next one's first. */
    private long place;

    private int partitionsDone;
    private long bytes;

    private Lister(Dispatcher dispatcher, Schema table, Predicate<Listing.Entry> keep, long epoch, long place) {
        this.dispatcher = dispatcher;
        this.table = table;
        this.keep = keep;
        this.epoch = epoch;
        this.place = place;
        step = step(dispatcher);
    }

    public static Listing page(
            Tidetable client,
            Dispatcher dispatcher,
            String table,
            Predicate<Listing.Entry> keep,
            int limit,
            long cursor) {
        if (limit < 1 || limit > Listing.MOST_ROWS)
            throw RefusedException.invalid("a page has 1 to " + Listing.MOST_ROWS + " rows, not " + limit);
        long place = (cursor & (1L << PLACE_BITS) - 1) * step(dispatcher);
        if (cursor < 0 || place >>> Integer.SIZE >= dispatcher.view().topology().partitions())
            throw RefusedException.invalid("that is no cursor of this cluster");
        if (cursor >>> PLACE_BITS > EPOCH_MASK) throw gone();
        long epoch = cursor == Listing.NO_CURSOR
                ? PinnedSnapshot.atNewestEpoch(client, dispatcher, newest -> {
                    pin(dispatcher, newest).forEach(Futures::await);
                    return newest;
                })
                : resume(client, dispatcher, cursor >>> PLACE_BITS);
        // Only now is the map sure to have the table's number and fields at that epoch.
        Schema schema = dispatcher.view().topology().table(table);
        return new Lister(dispatcher, schema, keep, epoch, place).fill(limit);
    }

    /** How many ranks one value of the cursor covers: 1 up to 64 partitions, and 64 with 4,096. */
    private static long step(Dispatcher dispatcher) {
        int partitionBits = Integer.SIZE
                - Integer.numberOfLeadingZeros(dispatcher.view().topology().partitions() - 1);
        return 1L << Math.max(0, partitionBits + Integer.SIZE - PLACE_BITS);
    }

    /** A node that has joined since has no pin to renew, which matters only if it is asked for rows. */
    private static long resume(Tidetable client, Dispatcher dispatcher, long lowBits) {
        long newest = dispatcher.await(() -> client.session()
                .catchUpAsync()
                .exceptionallyCompose(behindBacklog -> NewestEpoch.pollPatiently(dispatcher)));
        long epoch = newest - ((newest - lowBits) & EPOCH_MASK);
        dispatcher.await(() -> dispatcher.submit(MapCall.current(dispatcher, epoch)));
        var unused = pin(dispatcher, epoch);
        return epoch;
    }

    private static List<CompletableFuture<Reply.Done>> pin(Dispatcher dispatcher, long epoch) {
        return dispatcher.view().topology().addresses().stream()
                .map(node -> PinnedSnapshot.ask(
                        dispatcher,
                        node,
                        Reply.Done.class,
                        id -> new Request.Pin(id, Request.Pin.ofListings(epoch), epoch, (int) LEASE.toMillis())))
                .toList();
    }

    private Listing fill(int limit) {
        long end = (long) dispatcher.view().topology().partitions() << Integer.SIZE;
        long deadline = System.nanoTime() + PAGE_TIME.toNanos();
        boolean room;
        do room = addSlice(limit);
        while (room && place < end && System.nanoTime() - deadline < 0);
        return new Listing(
                epoch, rows, place == end ? Listing.NO_CURSOR : (epoch & EPOCH_MASK) << PLACE_BITS | place / step);
    }

    /** Returns whether the page has room for more. */
    private boolean addSlice(int limit) {
        int partition = (int) (place >>> Integer.SIZE);
        long start = (long) partition << Integer.SIZE;
        var asked = place == start && !ahead.isEmpty() ? ahead.remove() : ask(partition, place - start);
        askAhead(partition);
        List<Listing.Entry> found = new ArrayList<>();
        long read = collect(await(asked), found);
        while (floor(read) == place - start) read = collect(await(ask(partition, read)), found);
        // The rows of a step that has been read only in part are read again with its rest.
        long next = floor(read);
        found.removeIf(entry -> stepOf(entry) >= next);
        found.sort(Comparator.comparingLong(entry -> Partitioning.rank(entry.key())));
        int taken = fitting(found, Math.min(limit - rows.size(), withinBytes(found)));
        rows.addAll(found.subList(0, taken));
        place = start + (taken < found.size() ? stepOf(found.get(taken)) : next);
        if (place >>> Integer.SIZE > partition) partitionsDone++;
        return taken == found.size() && rows.size() < limit;
    }

    /** Adds the rows that pass the filter, and returns the rank at which the slice ends. */
    private long collect(Reply.Slice slice, List<Listing.Entry> found) {
        new RowPage(table, slice.rows()).forEach((key, row) -> {
            var entry = new Listing.Entry(key, row);
            if (keep.test(entry)) found.add(entry);
        });
        return slice.next();
    }

    private long stepOf(Listing.Entry entry) {
        return floor(Partitioning.rank(entry.key()));
    }

    private long floor(long rank) {
        return rank - rank % step;
    }

    /** Counts the rows in, and returns how many of the first the page has bytes for. An empty page takes any one. */
    private int withinBytes(List<Listing.Entry> found) {
        for (int i = 0; i < found.size(); i++) {
            bytes += found.get(i).row().sizeBytes();
            if (bytes > Listing.PAGE_BYTES && rows.size() + i > 0) return i;
        }
        return found.size();
    }

    /** A cursor cannot part keys of one step. They wait for the next page, unless they would then be too many for that. */
    private int fitting(List<Listing.Entry> found, int room) {
        if (found.size() <= room) return found.size();
        long parted = stepOf(found.get(room));
        int before =
                (int) found.stream().filter(entry -> stepOf(entry) < parted).count();
        if (before > 0 || !rows.isEmpty()) return before;
        return (int) found.stream().filter(entry -> stepOf(entry) == parted).count();
    }

    /** No more than this page has already gone through, so that at most half of its reading is wasted when it ends. */
    private void askAhead(int partition) {
        int left = dispatcher.view().topology().partitions() - partition - 1;
        int wanted = Math.min(left, Math.min(partitionsDone, MAX_AHEAD));
        while (ahead.size() < wanted) ahead.add(ask(partition + 1 + ahead.size(), 0));
    }

    private CompletableFuture<Reply.Slice> ask(int partition, long from) {
        Topology topology = dispatcher.view().topology();
        String owner = topology.owner(partition);
        return ask(owner, partition, from).exceptionallyCompose(refusal -> {
            if (!lacksRows(refusal)) return CompletableFuture.failedFuture(refusal);
            // The partition may have moved since the listing began. Its old owner then keeps the rows of this epoch.
            var found = new CompletableFuture<Reply.Slice>();
            var unused = CompletableFuture.allOf(topology.addresses().stream()
                            .filter(node -> !node.equals(owner))
                            .map(node -> ask(node, partition, from).thenAccept(found::complete))
                            .toArray(CompletableFuture<?>[]::new))
                    .whenComplete((done, failure) -> found.completeExceptionally(refusal));
            return found;
        });
    }

    private static boolean lacksRows(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof RefusedException refused
                && (refused.reason() == Refusal.EPOCH_GONE || refused.reason() == Refusal.NOT_OWNER);
    }

    private CompletableFuture<Reply.Slice> ask(String node, int partition, long from) {
        return PinnedSnapshot.ask(
                dispatcher,
                node,
                Reply.Slice.class,
                id -> new Request.ScanFrom(id, Request.Pin.ofListings(epoch), table.number(), partition, from));
    }

    private static Reply.Slice await(CompletableFuture<Reply.Slice> asked) {
        try {
            return Futures.await(asked);
        } catch (RefusedException e) {
            if (e.reason() != Refusal.EPOCH_GONE) throw e;
            throw gone();
        }
    }

    private static RefusedException gone() {
        return new RefusedException(
                Refusal.EPOCH_GONE, "this listing's epoch is no longer kept: start again without a cursor");
    }
}
