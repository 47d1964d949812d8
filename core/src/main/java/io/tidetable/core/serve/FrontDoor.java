package io.tidetable.core.serve;

import io.tidetable.core.epoch.Intake;
import io.tidetable.core.history.RestoredKeys;
import io.tidetable.core.log.Updates;
import io.tidetable.core.member.Context;
import io.tidetable.core.port.Caller;
import io.tidetable.core.port.Lookups;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Member;
import io.tidetable.core.state.Span;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Limits;
import io.tidetable.wire.MalformedException;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Restoring;
import io.tidetable.wire.RowUpdate;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/** Checks a client's request on the caller's thread, answers reads there, and hands the rest to the protocol thread. */
public final class FrontDoor {
    /** A client that connected before a restore still has a table's old number, under which it would find no rows, and hide its own. */
    private static final class ReplacedTable extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** A restore is loading the tables. It would write over an update, and an event would meet rows that are yet to come. */
    private static final class BeingRestored extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Context context;
    private final Reads reads;
    private final OwnReads ownReads;
    private final PlainReads plainReads;
    private final Loans loans;
    private final Scans scans;
    private final OutputReads outputs;
    private final Updates updates;
    private final Intake intake;
    private final StandbyMap standbys;
    private final EpochWaits epochWaits;
    private final KeyTransfers keys;

    public FrontDoor(
            Context context, Reads reads, OwnReads ownReads, Loans loans, Scans scans, Updates updates, Intake intake) {
        this.context = context;
        this.reads = reads;
        this.ownReads = ownReads;
        plainReads = new PlainReads(context.ports().engine(), reads, ownReads);
        this.loans = loans;
        this.scans = scans;
        outputs = new OutputReads(context, reads);
        this.updates = updates;
        this.intake = intake;
        keys = new KeyTransfers(context, reads, updates);
        standbys = new StandbyMap(context);
        epochWaits = new EpochWaits(context.state(), reads);
    }

    public void read(Lookups batch) {
        plainReads.answer(batch);
    }

    public void handle(Request request, Caller caller) {
        boolean vouches = reads.vouches();
        View view = reads.view();
        long cluster = switch (request) {
            case Request.RowRead row -> row.read().cluster();
            case Request.ReadOutput read -> read.cluster();
            case Request.Update update -> update.cluster();
            case Request.UpdateBefore dated -> dated.update().cluster();
            case Request.Produce produce -> produce.cluster();
            case Request.RestoreStream restore -> restore.cluster();
            case Request.Watermark mark -> mark.cluster();
            default -> caller.cluster();
        };
        if (cluster != 0 && cluster != view.cluster()) {
            caller.reply(otherCluster(request.id(), view.cluster(), cluster));
            return;
        }
        try {
            if (request instanceof Request.RowRead row) {
                RowUpdate.checkKey(
                        view.catalog(), row.read().table(), row.read().key());
            }
            if (request instanceof Request.Read read) {
                reads.read(read, caller);
            } else if (request instanceof Request.ReadCopy(Request.Read read)) {
                loans.read(read, caller);
            } else if (request instanceof Request.ReadOwn(Request.Read read, String account)) {
                ownReads.read(read, account, caller);
            } else if (request instanceof Request.ReadOwnOrStale(Request.Read read, String account)) {
                ownReads.readAfterKnownUpdates(read, account, caller);
            } else if (request instanceof Request.ReadStandby(Request.Read read, boolean own, String account)) {
                if (own) ownReads.readAnyCopy(read, account, caller);
                else reads.readAnyCopy(read, caller);
            } else if (request instanceof Request.ReadOutput read) {
                checkNotReplaced(read.table(), view);
                OutputReads.check(read, view.catalog());
                outputs.read(read, caller);
            } else if (request instanceof Request.Update update) {
                submit(check(update, Updates.Checked.ANY_TIME, view, caller));
            } else if (request instanceof Request.UpdateBefore(Request.Update update, long nanos)) {
                submit(check(update, nanos, view, caller));
            } else if (request instanceof Request.Produce || request instanceof Request.Watermark) {
                // Producers send hundreds of these a second, and each only waits for the next tick.
                context.host().executeSoon(checked(request, view, caller));
            } else {
                context.host().execute(checked(request, view, caller));
            }
        } catch (BeingRestored _) {
            caller.reply(
                    new Reply.Refused(request.id(), Refusal.UNAVAILABLE, "a restore of this cluster has not finished"));
        } catch (ReplacedTable _) {
            // This refusal makes clients of every release fetch the map, and with it the new tables.
            caller.reply(new Reply.Refused(request.id(), Refusal.NOT_OWNER, "a restore has replaced this table"));
        } catch (MalformedException e) {
            // A node that is cut off may have missed the deploy that makes the request valid.
            caller.reply(
                    vouches
                            ? new Reply.Refused(request.id(), Refusal.INVALID, String.valueOf(e.getMessage()))
                            : Reads.cutOff(request.id()));
        }
    }

    static Reply.Refused otherCluster(long id, long own, long meant) {
        return new Reply.Refused(id, Refusal.OTHER_CLUSTER, "this is cluster %x, not %x".formatted(own, meant));
    }

    private Runnable checked(Request request, View view, Caller caller) {
        return switch (request) {
            case Request.Produce produce -> {
                check(produce, view.catalog());
                if (!restoresOutput(produce, view)) checkLive(produce.source(), view.catalog());
                if (view.beingRestored() && !produce.stream().startsWith(Restoring.STREAM_PREFIX))
                    throw new BeingRestored();
                Optional<String> forbidden = caller.forbids(
                        produce, view.catalog().sources().get(produce.source()).name());
                if (forbidden.isPresent())
                    yield () -> caller.reply(new Reply.Refused(produce.id(), Refusal.FORBIDDEN, forbidden.get()));
                // P6 counts from now, however long the protocol thread takes to get to it.
                long arrivalNanos = context.now();
                yield () -> intake.submit(produce, List.of(), caller, arrivalNanos);
            }
            case Request.Watermark mark -> {
                checkStream(mark.source(), mark.stream(), view.catalog());
                checkLive(mark.source(), view.catalog());
                yield () -> intake.watermark(mark, caller);
            }
            case Request.Leave leave -> () -> intake.leave(leave, caller);
            case Request.ScanFrom scan -> {
                checkPlace(scan.table(), scan.partition(), view);
                require(scan.rank() >>> Integer.SIZE == 0, "a rank has 32 bits");
                yield () -> scans.slice(scan, caller);
            }
            case Request.Scan scan -> {
                checkPlace(scan.table(), scan.partition(), view);
                yield () -> scans.page(scan, false, caller);
            }
            case Request.ScanDeadlines(Request.Scan scan) -> {
                checkPlace(scan.table(), scan.partition(), view);
                yield () -> scans.page(scan, true, caller);
            }
            case Request.ScanKeys scan -> {
                checkPlace(0, scan.partition(), view);
                yield () -> keys.list(scan, caller);
            }
            case Request.RestoreKeys restore -> {
                checkPlace(0, restore.used().partition(), view);
                KeyTransfers.check(restore.used());
                yield () -> keys.restore(restore, caller);
            }
            case Request.RestoreStream restore -> restoring(restore, view, caller);
            case Request.ScanChecksums page -> () -> scans.scanChecksums(page, caller);
            case Request.Pin pin -> () -> scans.pin(pin, caller);
            case Request.ScanStreams page -> () -> scans.scanStreams(page, caller);
            case Request.ListStreams list -> () -> scans.listStreams(list, caller);
            case Request.Sync sync -> () -> reads.sync(sync, caller);
            case Request.AwaitEpoch wait -> () -> epochWaits.await(wait, caller);
            case Request.AwaitSpread wait -> () -> epochWaits.await(wait, caller);
            case Request.GetEpoch get -> () -> caller.reply(epoch(get));
            case Request.GetStandbys get -> () -> caller.reply(standbys.answer(get.id()));
            case Request.GetMap get ->
                () -> caller.reply(reads.vouches() ? map(get.id()) : new Reply.LastMap(map(get.id())));
            case Request.Hello _,
                    Request.MeantFor _,
                    Request.PackedAs _,
                    Request.GetUsage _,
                    Request.RowRead _,
                    Request.ReadOutput _,
                    Request.Update _,
                    Request.UpdateBefore _,
                    Request.ForController _ ->
                throw new MalformedException("unexpected " + request.getClass().getSimpleName());
        };
    }

    private void submit(Updates.Checked update) {
        if (!update.conditional() || update.caller().mayRead()) updates.submit(update);
        else
            update.caller()
                    .reply(new Reply.Refused(
                            update.request().id(),
                            Refusal.FORBIDDEN,
                            "a condition tells what the row holds, so it needs the read right too"));
    }

    private Updates.Checked check(Request.Update update, long beforeNanos, View view, Caller caller) {
        require(
                update.body().length <= Limits.UPDATE_BYTES,
                "an update takes at most " + Limits.UPDATE_BYTES + " bytes");
        require(
                update.born() > Long.MIN_VALUE / 2 && update.born() < Long.MAX_VALUE / 2,
                "a request id names an impossible epoch");
        require(update.requestHigh() != RestoredKeys.CARRIER, "this request id is kept for restores");
        RowUpdate change = RowUpdate.CODEC.decode(update.body());
        change.check(view.catalog());
        checkNotReplaced(change.table(), view);
        if (view.beingRestored()) throw new BeingRestored();
        return new Updates.Checked(
                update,
                change,
                view.served().length,
                beforeNanos,
                LifetimeInIntervals.of(caller, context.tuning().commitsPerInterval()));
    }

    /** Only the job writes to an output, except that a restore loads what Kafka's sinks may have yet to write. */
    private static boolean restoresOutput(Request.Produce batch, View view) {
        return view.beingRestored()
                && view.catalog()
                        .sources()
                        .get(batch.source())
                        .name()
                        .startsWith(Catalog.IMPORT_PREFIX + Outputs.PREFIX);
    }

    private static void checkLive(int source, Catalog catalog) {
        require(catalog.sources().get(source).live(), "the current job does not read this source");
    }

    private static void checkStream(int source, String stream, Catalog catalog) {
        require(source >= 0 && source < catalog.sources().size(), "unknown source number");
        int nameBytes = stream.getBytes(StandardCharsets.UTF_8).length;
        require(
                nameBytes > 0 && nameBytes <= Limits.STREAM_NAME_BYTES,
                "a stream's name takes 1 to " + Limits.STREAM_NAME_BYTES + " bytes");
    }

    private static void check(Request.Produce batch, Catalog catalog) {
        checkStream(batch.source(), batch.stream(), catalog);
        require(batch.events().length <= Limits.BATCH_BYTES, "a batch takes at most " + Limits.BATCH_BYTES + " bytes");
        require(
                batch.from() >= 0
                        && batch.count() >= 0
                        && batch.to() >= batch.from()
                        && batch.to() - batch.from() >= batch.count(),
                "a batch needs an offset for each event");
        batch.state().check(batch.to() - batch.from());
        require(!batch.closes() || batch.count() == 0, "a batch that closes a stream has no events");
        require(
                Packed.skipRecords(
                                batch.events(),
                                0,
                                batch.count(),
                                Limits.eventBytes(
                                        catalog.sources().get(batch.source()).name()))
                        == batch.events().length,
                "a batch has more events than it says");
    }

    /** A batch that covers offsets but holds no events moves its stream on. */
    private Runnable restoring(Request.RestoreStream restore, View view, Caller caller) {
        Reply.StreamOffset at = restore.stream().position();
        var skip = new Request.Produce(
                restore.id(), 0, at.source(), at.stream(), 0, at.nextOffset(), 0, new byte[0], 0, at.state());
        check(skip, view.catalog());
        List<Span> spans = restore.stream().checksums().stream().map(Span::of).toList();
        require(
                spans.stream().allMatch(span -> span.from() >= 0 && span.from() < span.to() && span.to() <= skip.to()),
                "a checksum lies outside its stream");
        return () -> intake.submit(skip, spans, caller, context.now());
    }

    private static void checkNumber(int table, View view) {
        require(table >= 0 && table < view.catalog().tables().size(), "unknown table number");
    }

    private static void checkNotReplaced(int table, View view) {
        checkNumber(table, view);
        if (view.replaced(table)) throw new ReplacedTable();
    }

    private static void checkPlace(int table, int partition, View view) {
        checkNumber(table, view);
        require(partition >= 0 && partition < view.served().length, "unknown partition");
    }

    private static void require(boolean holds, String problem) {
        if (!holds) throw new MalformedException(problem);
    }

    private Reply epoch(Request.GetEpoch request) {
        ClusterState state = context.state();
        return request.generation() == state.generation()
                        && request.members() == state.participants().size()
                ? new Reply.AtEpoch(request.id(), state.wholeEpoch())
                : new Reply.Refused(request.id(), Refusal.NOT_OWNER, "this node has another map");
    }

    private Reply.ClusterMap map(long id) {
        ClusterState state = context.state();
        List<Peer> nodes = state.participants().stream().map(Member::peer).toList();
        return new Reply.ClusterMap(
                id,
                state.cluster(),
                state.generation(),
                state.wholeEpoch(),
                state.intervalMillis(),
                nodes.stream()
                        .map(peer -> new Reply.Endpoint(peer.name(), peer.address()))
                        .toList(),
                state.ownerPlaces(),
                state.job().catalog());
    }
}
