package io.tidetable.core.scan;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.StreamPosition;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.read.Reads;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the epochs readable that clients have leased or that queries are reading, and gives the streams' positions at a leased epoch. */
public final class Scans {
    private static final int MAX_SCANS = 16;
    /** Each pinned epoch keeps a version of every row that has changed since. */
    private static final int MAX_LISTED_EPOCHS = 4;

    private static final int MAX_LEASE_MILLIS = 120_000;
    private static final int PIN_WAIT_MILLIS = 1000;

    /** About what a busy stream's name and checksums take. */
    private static final int CHECKSUMS_BYTES = 1024;

    private static final long[] NO_EPOCHS = {};

    /** A client's lease of a pinned epoch. */
    private static final class Scan {
        final PinnedEpoch pin;
        final List<StreamPosition> streams;
        long leaseNanos;

        Scan(PinnedEpoch pin, List<StreamPosition> streams) {
            this.pin = pin;
            this.streams = streams;
        }
    }

    private final Context context;
    private final Reads reads;
    private final Map<Long, Scan> scans = new LinkedHashMap<>();
    private final List<PinnedEpoch> beingRead = new ArrayList<>();

    public Scans(Context context, Reads reads) {
        this.context = context;
        this.reads = reads;
    }

    public void pin(Request.Pin request, Caller caller) {
        if (request.leaseMillis() > 0) {
            reads.whenAt(request.epoch(), PIN_WAIT_MILLIS, request, caller, () -> caller.reply(lease(request)));
        } else {
            scans.remove(request.scan());
            caller.reply(new Reply.Done(request.id()));
        }
    }

    public void unpin(Request.Unpin request, Caller caller) {
        Scan scan = scans.get(request.scan());
        if (scan != null) request.partitions().forEach(scan.pin::release);
        caller.reply(new Reply.Done(request.id()));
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
                    new PinnedEpoch(epoch.get(), reads.view()),
                    context.state().streams().stream()
                            .filter(stream -> stream.nextAt(request.epoch()) > 0)
                            .toList());
            scan.pin.onStandbys = true;
            scans.put(request.scan(), scan);
        }
        if (scan.pin.epoch.epoch() != request.epoch())
            return new Reply.Refused(request.id(), Refusal.INVALID, "this scan is at epoch " + scan.pin.epoch.epoch());
        // Listings share a lease, so none may shorten it.
        scan.leaseNanos = Math.max(
                scan.leaseNanos, TimeUnit.MILLISECONDS.toNanos(Math.min(request.leaseMillis(), MAX_LEASE_MILLIS)));
        scan.pin.usedNanos = context.now();
        return new Reply.Done(request.id());
    }

    /** Callers may leave a listing at any page, so the one whose lease ends first gives way. */
    private void makeRoomForListing() {
        List<Map.Entry<Long, Scan>> listings = scans.entrySet().stream()
                .filter(entry -> entry.getKey()
                        == Request.Pin.ofListings(entry.getValue().pin.epoch.epoch()))
                .toList();
        if (listings.size() < MAX_LISTED_EPOCHS) return;
        listings.stream()
                .filter(entry -> entry.getValue().pin.readers == 0)
                .min(Comparator.comparingLong(
                        entry -> entry.getValue().pin.usedNanos + entry.getValue().leaseNanos - context.now()))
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
                        .map(stream -> atEpoch.apply(stream, scan.pin.epoch.epoch()))
                        .toList());
    }

    @Nullable
    PinnedEpoch find(long scanId) {
        Scan scan = scans.get(scanId);
        if (scan == null) return null;
        scan.pin.usedNanos = context.now();
        return scan.pin;
    }

    /** Keeps the epoch readable until {@link #leave}, with or without a lease. */
    void enter(PinnedEpoch pin) {
        if (pin.readers++ == 0) beingRead.add(pin);
    }

    void leave(PinnedEpoch pin) {
        pin.usedNanos = context.now();
        if (--pin.readers == 0) beingRead.remove(pin);
    }

    private Stream<PinnedEpoch> pins() {
        return Stream.concat(scans.values().stream().map(scan -> scan.pin), beingRead.stream());
    }

    static Reply.Refused ended(long id) {
        return new Reply.Refused(id, Refusal.EPOCH_GONE, "the scan's lease has ended on this node");
    }

    /** Follows a new view, and ends the leases that have run out. */
    public void reconcile() {
        long now = context.now();
        scans.values().removeIf(scan -> scan.pin.readers == 0 && now - scan.pin.usedNanos > scan.leaseNanos);
        scans.values().forEach(scan -> scan.pin.adopt(reads.view()));
    }

    public boolean uses(Rows rows) {
        return pins().anyMatch(pin -> pin.has(rows));
    }

    /** Whether those rows must keep some pinned epoch. */
    public boolean pinsAnyEpochOf(Rows rows) {
        return !(scans.isEmpty() && beingRead.isEmpty()) && pins().anyMatch(pin -> pin.isKeptIn(rows));
    }

    /** Standbys stop keeping the epochs that are pinned now. Those scans then fail if an owner is lost. */
    public void relieveStandbys() {
        pins().forEach(pin -> pin.onStandbys = false);
    }

    /** Gives the epochs that a partition's rows must keep. */
    public Function<Rows, long[]> pinned() {
        List<PinnedEpoch> pins = pins().toList();
        if (pins.isEmpty()) return _ -> NO_EPOCHS;
        return rows -> {
            long[] epochs = new long[pins.size()];
            int count = 0;
            for (PinnedEpoch pin : pins) if (pin.isKeptIn(rows)) epochs[count++] = pin.epoch.epoch();
            return Arrays.copyOf(epochs, count);
        };
    }
}
