package io.tidetable.core.scan;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.StreamPosition;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.read.Reads;
import io.tidetable.core.read.View;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.WatchDates;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads whole tables at one epoch, which a lease keeps readable, even in a partition that has since moved away. */
public final class Scans {
    private static final int MAX_SCANS = 16;
    /** Each pinned epoch keeps a version of every row that has changed since. */
    private static final int MAX_LISTED_EPOCHS = 4;

    private static final int MAX_CURSORS = 256;
    private static final int MAX_LEASE_MILLIS = 120_000;
    private static final int SLICES_PER_CHUNK = 4;
    private static final int PIN_WAIT_MILLIS = 1000;

    /** About what a busy stream's name and checksums take. */
    private static final int CHECKSUMS_BYTES = 1024;

    private record CursorId(int table, int partition) {}

    private record Position(Rows.Cursor cursor, int page) {}

    private record Page(Rows.Cursor cursor, byte[] rows) {}

    private static final class Scan {
        final CommittedEpoch epoch;
        final List<StreamPosition> streams;

        /** As it was at the pin, so that a later deploy does not change what the snapshot has. */
        final Catalog catalog;

        final Map<CursorId, Position> cursors = new HashMap<>();
        /** By partition, the rows that this node has served at that epoch. */
        final @Nullable Rows[] rows;

        int reading;
        long leaseNanos;
        long usedNanos;

        Scan(CommittedEpoch epoch, List<StreamPosition> streams, View view) {
            this.epoch = epoch;
            this.streams = streams;
            catalog = view.catalog();
            rows = new Rows[view.served().length];
            adopt(view);
        }

        void adopt(View view) {
            for (int partition = 0; partition < rows.length; partition++) {
                View.Served served = view.served()[partition];
                if (served != null && served.from() <= epoch.epoch()) rows[partition] = served.rows();
            }
        }
    }

    private final Context context;
    private final Reads reads;
    private final EpochGate gate;
    private final Map<Long, Scan> scans = new LinkedHashMap<>();

    public Scans(Context context, Reads reads) {
        this.context = context;
        this.reads = reads;
        gate = new EpochGate(context);
    }

    public void pin(Request.Pin request, Caller caller) {
        if (request.leaseMillis() > 0) {
            reads.whenAt(request.epoch(), PIN_WAIT_MILLIS, request, caller, () -> caller.reply(lease(request)));
        } else {
            scans.remove(request.scan());
            caller.reply(new Reply.Done(request.id()));
        }
    }

    private Reply lease(Request.Pin request) {
        Scan scan = scans.get(request.scan());
        if (scan == null) {
            Optional<CommittedEpoch> epoch = reads.view().find(request.epoch());
            if (epoch.isEmpty()) return Reads.gone(request.id(), request.epoch());
            if (request.scan() == Request.Pin.ofListings(request.epoch())) makeRoomForListing();
            if (scans.size() >= MAX_SCANS)
                return new Reply.Refused(request.id(), Refusal.BUSY, "a node runs at most " + MAX_SCANS + " scans");
            scan = new Scan(
                    epoch.get(),
                    context.state().streams().stream()
                            .filter(stream -> stream.nextAt(request.epoch()) > 0)
                            .toList(),
                    reads.view());
            scans.put(request.scan(), scan);
        }
        if (scan.epoch.epoch() != request.epoch())
            return new Reply.Refused(request.id(), Refusal.INVALID, "this scan is at epoch " + scan.epoch.epoch());
        scan.leaseNanos = TimeUnit.MILLISECONDS.toNanos(Math.min(request.leaseMillis(), MAX_LEASE_MILLIS));
        scan.usedNanos = context.now();
        return new Reply.Done(request.id());
    }

    /** Callers may leave a listing at any page, so the one that has gone unused for longest gives way. */
    private void makeRoomForListing() {
        List<Map.Entry<Long, Scan>> listings = scans.entrySet().stream()
                .filter(entry -> entry.getKey()
                        == Request.Pin.ofListings(entry.getValue().epoch.epoch()))
                .toList();
        if (listings.size() < MAX_LISTED_EPOCHS) return;
        listings.stream()
                .filter(entry -> entry.getValue().reading == 0)
                .min(Comparator.comparingLong(entry -> entry.getValue().usedNanos - context.now()))
                .ifPresent(entry -> scans.remove(entry.getKey()));
    }

    public void scanStreams(Request.ScanStreams request, Caller caller) {
        int most = Math.ceilDiv(context.tuning().chunkBytes(), Limits.STREAM_NAME_BYTES);
        caller.reply(streams(
                request.id(), request.scan(), request.first(), most, StreamPosition::offsetAt, Reply.Streams::new));
    }

    public void scanChecksums(Request.ScanChecksums request, Caller caller) {
        int most = Math.ceilDiv(context.tuning().chunkBytes(), CHECKSUMS_BYTES);
        caller.reply(streams(
                request.id(),
                request.scan(),
                request.first(),
                most,
                StreamPosition::checksumsAt,
                Reply.Checksums::new));
    }

    private <T> Reply streams(
            long id,
            long scanId,
            int first,
            int most,
            BiFunction<StreamPosition, Long, T> atEpoch,
            BiFunction<Long, List<T>, Reply> page) {
        Scan scan = scans.get(scanId);
        if (scan == null) return ended(id);
        int from = Math.clamp(first, 0, scan.streams.size());
        return page.apply(
                id,
                scan.streams.subList(from, from + Math.min(most, scan.streams.size() - from)).stream()
                        .map(stream -> atEpoch.apply(stream, scan.epoch.epoch()))
                        .toList());
    }

    public void page(Request.Scan request, Caller caller) {
        withRows(request, request.scan(), request.partition(), caller, (scan, rows) -> {
            if (scan.cursors.size() + scan.reading >= MAX_CURSORS && request.page() == 0)
                caller.reply(new Reply.Refused(request.id(), Refusal.BUSY, "too many partitions are being scanned"));
            else page(scan, rows, request, caller);
        });
    }

    /** A slice is small, since its caller may want only a few rows of it. */
    public void slice(Request.ScanFrom request, Caller caller) {
        int bytes = Math.ceilDiv(context.tuning().chunkBytes(), SLICES_PER_CHUNK);
        withRows(
                request,
                request.scan(),
                request.partition(),
                caller,
                (scan, rows) -> read(
                        scan,
                        request,
                        caller,
                        () -> rows.scanFrom(
                                request.table(), scan.epoch.epoch(), scan.epoch.timeMillis(), request.rank(), bytes),
                        slice -> caller.reply(new Reply.Slice(request.id(), slice.rows(), slice.next()))));
    }

    private void withRows(Request request, long scanId, int partition, Caller caller, BiConsumer<Scan, Rows> then) {
        Scan scan = scans.get(scanId);
        View view = reads.view();
        Rows rows = scan == null ? null : scan.rows[partition];
        if (scan == null) caller.reply(ended(request.id()));
        else if (rows != null) then.accept(scan, rows);
        else if (view.served()[partition] == null) caller.reply(view.unserved(request.id(), partition));
        else caller.reply(Reads.gone(request.id(), scan.epoch.epoch()));
    }

    private void page(Scan scan, Rows rows, Request.Scan request, Caller caller) {
        CursorId id = new CursorId(request.table(), request.partition());
        Position position = scan.cursors.remove(id);
        if (request.page() != 0 && (position == null || position.page != request.page())) {
            caller.reply(new Reply.Refused(
                    request.id(),
                    Refusal.EPOCH_GONE,
                    "page " + request.page() + " is not the next of partition " + request.partition()));
            return;
        }
        int bytes = context.tuning().chunkBytes();
        // An expired row of a watched table stays until its expiry is reported. A backup needs it, or that report is
        // lost. Rows that had expired before the watch are never reported, and may name erased keys.
        boolean withExpired = request.deadlines()
                && request.table() < scan.catalog.tables().size()
                && scan.catalog.isWatched(request.table());
        long expiredAfter = withExpired
                ? WatchDates.since(
                        scan.catalog, scan.catalog.tables().get(request.table()).name())
                : Long.MAX_VALUE;
        Supplier<Page> next = () -> {
            Rows.Cursor cursor = request.page() == 0 || position == null
                    ? rows.scan(
                            request.table(),
                            scan.epoch.epoch(),
                            scan.epoch.timeMillis(),
                            request.deadlines(),
                            expiredAfter)
                    : position.cursor;
            return new Page(cursor, cursor.next(bytes));
        };
        read(scan, request, caller, next, page -> {
            if (!page.cursor.done()) scan.cursors.put(id, new Position(page.cursor, request.page() + 1));
            caller.reply(new Reply.Page(request.id(), page.rows, page.cursor.done()));
        });
    }

    /** Reads on a worker, between epochs. */
    private <T> void read(Scan scan, Request request, Caller caller, Supplier<T> work, Consumer<T> then) {
        scan.usedNanos = context.now();
        scan.reading++;
        Supplier<Optional<T>> read = () -> {
            try {
                return Optional.of(work.get());
            } catch (Rows.GoneException gone) {
                return Optional.empty();
            }
        };
        gate.pass(() -> context.workers().run(Workers.Urgency.SCAN, read, result -> {
            scan.reading--;
            result.ifPresentOrElse(then, () -> caller.reply(Reads.gone(request.id(), scan.epoch.epoch())));
        }));
    }

    private static Reply.Refused ended(long id) {
        return new Reply.Refused(id, Refusal.EPOCH_GONE, "the scan's lease has ended on this node");
    }

    public void epochOpened(long epoch) {
        if (!scans.isEmpty()) gate.opened(epoch);
    }

    /** Follows a new view, and ends the leases that have run out. */
    public void reconcile() {
        gate.reconcile();
        long now = context.now();
        scans.values().removeIf(scan -> scan.reading == 0 && now - scan.usedNanos > scan.leaseNanos);
        scans.values().forEach(scan -> scan.adopt(reads.view()));
    }

    public boolean uses(Rows rows) {
        return scans.values().stream().anyMatch(scan -> rows.equals(scan.rows[rows.partition()]));
    }

    public long[] pinned() {
        return scans.values().stream()
                .mapToLong(scan -> scan.epoch.epoch())
                .distinct()
                .sorted()
                .toArray();
    }
}
