package io.tidetable.client.internal.scan;

import io.tidetable.client.Listing;
import io.tidetable.client.Query;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowPage;
import io.tidetable.client.Schema;
import io.tidetable.client.internal.net.ClusterView;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.client.internal.read.AcknowledgedEpoch;
import io.tidetable.client.internal.read.NewestEpoch;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.upgrade.RevisedRules;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Makes one page of a listing. Only the nodes' pin of its epoch is kept between pages, so any client can make the next.
 * The cursor has 53 bits, since some Redis clients hold it in a double, and a rounded one would leave rows out:
 *
 * <pre>
 * | the epoch's low bits, mixed with the job, the table and the filter: 15 | partition, and the high bits of the next row's {@link Partitioning#rank}: 34 | the job's slot: 4 |
 * </pre>
 *
 * So a page ends only at a multiple of {@link #step}.
 */
public final class Lister {
    private static final int SLOT_BITS = 4;
    private static final int PLACE_BITS = 34;
    private static final int EPOCH_SHIFT = PLACE_BITS + SLOT_BITS;
    private static final int EPOCH_BITS = 15;
    private static final long EPOCH_MASK = (1 << EPOCH_BITS) - 1;
    /** Flips a high bit of the epoch, so that a cursor without its filter names one far from the true one. */
    private static final long HAS_FILTER = 1 << 8;

    private static final Duration LEASE = Duration.ofSeconds(60);
    /** A filter that few rows pass must not keep its caller waiting, so a page asks for no more rows after this time. */
    private static final Duration PAGE_TIME = Duration.ofSeconds(1);

    /** The owners of this many partitions start at once, and of as many more for each partition that the page has finished. */
    private static final int AHEAD = 32;

    private static final int FIRST_PAGE_TRIES = 10;

    private final QueryCalls calls;
    private final Query query;
    private final Topology topology;
    private final Schema table;
    private final Predicate<Listing.Entry> keep;
    private final long epoch;
    private final long step;
    private final List<Listing.Entry> rows = new ArrayList<>();
    private final Map<String, PartStream> byOwner = new HashMap<>();

    /** The partition and rank of the next row. A partition's last rank is followed by the next one's first. */
    private long place;

    /** The rows from {@link #place} on that have been read already: those of a step that has been read only in part. */
    private List<Listing.Entry> carried = List.of();

    private int partitionsDone;
    private long bytes;

    private Lister(
            QueryCalls calls, Query query, Predicate<Listing.Entry> keep, Request.Query.At at, long epoch, long place) {
        this.calls = calls;
        this.query = query;
        this.keep = keep;
        this.epoch = epoch;
        this.place = place;
        step = step(calls);
        topology = calls.topology();
        ResolvedQuery resolved = ResolvedQuery.of(query, topology);
        table = resolved.shown();
        int first = (int) (place >>> Integer.SIZE);
        topology.byOwner(partition -> partition >= first)
                .forEach((owner, partitions) -> byOwner.put(
                        owner,
                        new PartStream(
                                calls,
                                owner,
                                at,
                                resolved.selection(),
                                partitions,
                                partitions.get(0) == first ? place % Reply.Part.END : 0)));
    }

    /** @param firstEpoch chooses the epoch of a first page */
    static Listing page(QueryCalls calls, Query query, Predicate<Listing.Entry> keep, LongSupplier firstEpoch) {
        long cursor = query.cursor();
        long place = (cursor >>> SLOT_BITS & (1L << PLACE_BITS) - 1) * step(calls);
        if (cursor < 0 || place >>> Integer.SIZE >= calls.topology().partitions())
            throw RefusedException.invalid("that is no cursor of this cluster");
        if (cursor >>> EPOCH_SHIFT > EPOCH_MASK) throw gone();
        if (cursor == Listing.NO_CURSOR) return begin(calls, query, keep, firstEpoch);
        if ((cursor & (1 << SLOT_BITS) - 1) != slot(calls))
            throw new RefusedException(
                    Refusal.EPOCH_GONE, "this cursor is from a listing of another job: start again without a cursor");
        long epoch = resume(calls, (cursor >>> EPOCH_SHIFT) ^ salt(calls, query));
        var pinned = new Request.Query.Pinned(Request.Pin.ofListings(epoch));
        return new Lister(calls, query, keep, pinned, epoch, place).fill(query.limit());
    }

    /** An epoch without a pin stays readable for about a second, so the page may need a newer one. */
    private static Listing begin(
            QueryCalls calls, Query query, Predicate<Listing.Entry> keep, LongSupplier firstEpoch) {
        for (int tries = 1; ; tries++) {
            long epoch = firstEpoch.getAsLong();
            calls.fetchMap(epoch);
            try {
                return firstPage(calls, query, keep, epoch);
            } catch (RefusedException e) {
                if (e.reason() != Refusal.EPOCH_GONE || tries == FIRST_PAGE_TRIES) throw e;
            }
        }
    }

    /** A pin costs the owners as much as their folds do, so the epoch is pinned only if the page takes long or has a successor. */
    private static Listing firstPage(QueryCalls calls, Query query, Predicate<Listing.Entry> keep, long epoch) {
        Future<?> pinning = calls.dispatcher()
                .loop()
                .scheduleAtFixedRate(
                        () -> pin(calls, epoch, PAGE_TIME.multipliedBy(2)),
                        calls.topology().intervalNanos() / 4,
                        PAGE_TIME.toNanos(),
                        TimeUnit.NANOSECONDS);
        try {
            Listing page =
                    new Lister(calls, query, keep, new Request.Query.Recent(epoch, true), epoch, 0).fill(query.limit());
            if (page.cursor() != Listing.NO_CURSOR)
                pin(calls, epoch, LEASE).forEach(pinned -> calls.await(() -> pinned));
            return page;
        } finally {
            pinning.cancel(false);
        }
    }

    /** Two jobs' epochs may have the same numbers. This tells the cluster's jobs apart, and is 0 for main. */
    private static int slot(QueryCalls calls) {
        ClusterView view = calls.dispatcher().view();
        return view.mainMap().jobs().jobs().stream()
                .filter(job -> job.number() == view.job().number())
                .mapToInt(job -> job.slot() + 1)
                .findAny()
                .orElse(0);
    }

    /**
     * With this, a cursor of another table or filter, or of a removed job that had this slot, names an epoch that is most unlikely to be kept. The
     * table's number is reversed, so that the epoch is far from the true one: by a multiple of 512 in a job of 64 tables.
     */
    private static long salt(QueryCalls calls, Query query) {
        Topology topology = calls.topology();
        long job = calls.dispatcher().view().job().isMain() ? 0 : topology.cluster();
        long table = Long.reverse(topology.table(query.table()).number()) >>> (Long.SIZE - EPOCH_BITS);
        // While 0.9.0's ports may serve, a listing's next page may come from one of them.
        long filter = RevisedRules.holdIn(topology.map().catalog()) ? saltOfFilter(query) : 0;
        return (job ^ table ^ filter) & EPOCH_MASK;
    }

    /** It is 0 only without a filter, and the order of the tests does not matter. */
    private static long saltOfFilter(Query query) {
        if (query.where().isEmpty() && query.keyPrefix().length == 0) return 0;
        var checksum = new CRC32C();
        query.where().stream()
                .map(test -> test.field() + " " + test.comparison().name() + " " + test.value() + "\0")
                .sorted()
                .forEach(test -> checksum.update(test.getBytes(StandardCharsets.UTF_8)));
        checksum.update(query.keyPrefix());
        return checksum.getValue() | HAS_FILTER;
    }

    /** How many ranks one value of the cursor covers: 1 up to 4 partitions, and 1,024 with 4,096. */
    private static long step(QueryCalls calls) {
        int partitionBits =
                Integer.SIZE - Integer.numberOfLeadingZeros(calls.topology().partitions() - 1);
        return 1L << Math.max(0, partitionBits + Integer.SIZE - PLACE_BITS);
    }

    /** A node that has joined since has no pin to renew, which matters only if it is asked for rows. */
    private static long resume(QueryCalls calls, long lowBits) {
        long newest = calls.await(() -> NewestEpoch.poll(calls.dispatcher())
                .exceptionallyCompose(unanswered -> AcknowledgedEpoch.orNewest(calls.dispatcher(), calls.timeLeft())));
        long epoch = newest - ((newest - lowBits) & EPOCH_MASK);
        calls.fetchMap(epoch);
        var unused = pin(calls, epoch, LEASE);
        return epoch;
    }

    private static List<CompletableFuture<Reply.Done>> pin(QueryCalls calls, long epoch, Duration lease) {
        return calls.topology().addresses().stream()
                .map(node -> PinnedSnapshot.ask(
                        calls.dispatcher(),
                        node,
                        Reply.Done.class,
                        id -> new Request.Pin(id, Request.Pin.ofListings(epoch), epoch, (int) lease.toMillis())))
                .toList();
    }

    private Listing fill(int limit) {
        long end = (long) calls.topology().partitions() << Integer.SIZE;
        long deadline = System.nanoTime()
                + Math.min(PAGE_TIME.toNanos(), calls.timeLeft().toNanos() / 2);
        boolean room;
        do room = addSlice(limit);
        while (room
                && place < end
                && (System.nanoTime() - deadline < 0
                        || streamOf((int) (place >>> Integer.SIZE)).hasAsked()));
        // The epoch ages while the page is made. If any owner found it fresh, it was fresh when the page was asked for.
        boolean stale = byOwner.values().stream().noneMatch(PartStream::foundFresh);
        return new Listing(epoch, rows, place == end ? Listing.NO_CURSOR : cursor(), stale);
    }

    private long cursor() {
        return ((epoch & EPOCH_MASK) ^ salt(calls, query)) << EPOCH_SHIFT | (place / step) << SLOT_BITS | slot(calls);
    }

    /** Returns whether the page has room for more. */
    private boolean addSlice(int limit) {
        int partition = (int) (place >>> Integer.SIZE);
        long start = (long) partition << Integer.SIZE;
        List<Listing.Entry> found = new ArrayList<>(carried);
        long read;
        do read = collect(nextPart(partition, limit), found);
        while (floor(read) == place - start);
        long next = floor(read);
        carried = read == next
                ? List.of()
                : found.stream().filter(entry -> stepOf(entry) >= next).toList();
        found.removeIf(entry -> stepOf(entry) >= next);
        found.sort(Comparator.comparingLong(entry -> Partitioning.rank(entry.key())));
        int taken = fitting(found, Math.min(limit - rows.size(), withinBytes(found)));
        rows.addAll(found.subList(0, taken));
        place = start + (taken < found.size() ? stepOf(found.get(taken)) : next);
        if (place >>> Integer.SIZE > partition) partitionsDone++;
        return taken == found.size() && rows.size() < limit;
    }

    /** Adds the rows that pass the filter, and returns the rank at which the slice ends. */
    private long collect(Reply.Part slice, List<Listing.Entry> found) {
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

    private PartStream streamOf(int partition) {
        return Objects.requireNonNull(byOwner.get(topology.owner(partition)));
    }

    private Reply.Part nextPart(int partition, int limit) {
        PartStream stream = streamOf(partition);
        if (!stream.hasAsked())
            IntStream.range(partition, Math.min(topology.partitions(), partition + AHEAD * (partitionsDone + 1)))
                    .mapToObj(this::streamOf)
                    .distinct()
                    .limit(byOwner.size())
                    .forEach(owner -> owner.askAhead(limit));
        try {
            return stream.next(limit);
        } catch (RefusedException e) {
            if (e.reason() != Refusal.EPOCH_GONE) throw e;
            throw gone();
        }
    }

    private static RefusedException gone() {
        return new RefusedException(
                Refusal.EPOCH_GONE,
                "this listing's epoch is no longer kept, or the cursor is from another table or filter: start again without a cursor, and repeat the same filter for every page");
    }
}
