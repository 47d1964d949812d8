package io.tidetable.core.serve;

import io.netty.buffer.ByteBuf;
import io.tidetable.core.ingest.IngestService;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToDetour;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.read.EpochWaits;
import io.tidetable.core.read.HotRowCache;
import io.tidetable.core.read.OwnReads;
import io.tidetable.core.read.PlainReads;
import io.tidetable.core.read.Reads;
import io.tidetable.core.read.StandbyMap;
import io.tidetable.core.read.View;
import io.tidetable.core.read.WitnessGate;
import io.tidetable.core.scan.OutputReads;
import io.tidetable.core.scan.Queries;
import io.tidetable.core.scan.Scans;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.core.wal.Updates;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.codec.MalformedException;
import java.util.List;
import java.util.Optional;

/** Routes a client's request. It is checked on the caller's thread, a read is answered there, and the rest goes to the protocol thread. */
public final class RequestRouter {
    private final Context context;
    private final Reads reads;
    private final OwnReads ownReads;
    private final PlainReads plainReads;
    private final HotRowCache hotRowCache;
    private final Scans scans;
    private final Queries queries;
    private final OutputReads outputs;
    private final Updates updates;
    private final UpdateCheck updateCheck;
    private final IngestService ingest;
    private final StandbyMap standbys;
    private final EpochWaits epochWaits;
    private final KeyTransfers keys;
    private final ClusterMaps maps;
    private final MemberWaits memberWaits;
    private final WitnessGate gate;
    private final Detours detours;

    public RequestRouter(
            Context context,
            Lease lease,
            Reads reads,
            OwnReads ownReads,
            HotRowCache hotRowCache,
            Scans scans,
            Updates updates,
            IngestService ingest) {
        this.context = context;
        this.reads = reads;
        this.ownReads = ownReads;
        plainReads = new PlainReads(context.ports().engine(), lease, reads, ownReads, hotRowCache);
        this.hotRowCache = hotRowCache;
        this.scans = scans;
        queries = new Queries(context, reads, scans);
        outputs = new OutputReads(context, reads);
        this.updates = updates;
        updateCheck = new UpdateCheck(reads, ingest.gatedTables(), false);
        this.ingest = ingest;
        keys = new KeyTransfers(context, reads, updates);
        maps = new ClusterMaps(context.state(), reads);
        memberWaits = new MemberWaits(context, reads, maps);
        detours = new Detours(context, lease, this::handle);
        standbys = new StandbyMap(context);
        epochWaits = new EpochWaits(context.state(), reads);
        gate = new WitnessGate(context, lease, this::route);
    }

    public void read(Lookups batch) {
        plainReads.answer(batch);
    }

    /** As {@link io.tidetable.core.spi.UpdateIntake#offer}. */
    public void update(ByteBuf in, int at, int length, Caller caller) {
        updates.submit(in, at, length, caller, updateCheck);
    }

    public void receive(Peer from, ToDetour message) {
        detours.receive(from, message);
    }

    public void handle(Request request, Caller caller) {
        gate.pass(request, caller);
    }

    private void route(Request request, Caller caller) {
        boolean holdsReadLease = reads.holdsReadLease();
        View view = reads.view();
        long cluster = switch (request) {
            case Request.Read read -> read.cluster();
            case Request.ReadRows read -> read.cluster();
            case Request.ReadOutput read -> read.cluster();
            case Request.Update update -> update.cluster();
            case Request.DeleteDropped delete -> delete.update().cluster();
            case Request.Detour detour -> detour.update().cluster();
            case Request.Produce produce -> produce.cluster();
            case Request.RestoreStream restore -> restore.cluster();
            case Request.ProgressReport mark -> mark.cluster();
            default -> caller.cluster();
        };
        if (cluster != 0 && cluster != view.cluster()) {
            caller.reply(otherCluster(request.id(), view.cluster(), cluster));
            return;
        }
        try {
            if (request instanceof Request.Read read) {
                RowUpdate.checkKey(view.catalog(), read.table(), read.key());
                view.hiddenTables().check(read.table(), read.key(), 0, read.key().length);
                read(read, caller);
            } else if (request instanceof Request.ReadRows listed) {
                caller.reply(plainReads.answer(listed));
            } else if (request instanceof Request.Query query) {
                Queries.check(query, view);
                queries.answer(query, caller);
            } else if (request instanceof Request.ReadOutput read) {
                RequestChecks.table(read.table(), view);
                RestoreGate.passTable(read.table(), view);
                OutputReads.check(read, view.catalog());
                outputs.read(read, caller);
            } else if (request instanceof Request.Update update) {
                updates.submit(update, caller, updateCheck);
            } else if (request instanceof Request.DeleteDropped delete) {
                updates.submit(delete.update(), caller, new UpdateCheck(reads, updateCheck.gated(), true));
            } else if (request instanceof Request.Produce || request instanceof Request.ProgressReport) {
                // Producers send hundreds of these a second, and each only waits for the next tick.
                context.host().executeSoon(checked(request, view, caller));
            } else {
                context.host().execute(checked(request, view, caller));
            }
        } catch (RestoreGate.Closed closed) {
            caller.reply(closed.refusal(request.id()));
        } catch (MalformedException e) {
            caller.reply(invalid(request.id(), e, holdsReadLease));
        }
    }

    /** A node that is cut off may have missed the deploy that makes the request valid. */
    static Reply invalid(long id, MalformedException cause, boolean holdsReadLease) {
        return holdsReadLease
                ? new Reply.Refused(id, Refusal.INVALID, String.valueOf(cause.getMessage()))
                : Reads.cutOff(id);
    }

    private void read(Request.Read read, Caller caller) {
        ReadOptions options = read.options();
        boolean anyUpdates = options.updates() == ReadOptions.Updates.ANY;
        switch (options.copy()) {
            case OWNER -> {
                if (anyUpdates) reads.read(read, caller);
                else ownReads.read(read, options.account(), caller);
            }
            case STANDBY -> {
                if (anyUpdates) reads.readAnyCopy(read, caller);
                else ownReads.readAnyCopy(read, options.account(), caller);
            }
            case BORROWED -> {
                RequestChecks.require(anyUpdates, "a borrowed copy cannot show an account's own updates");
                hotRowCache.read(read, caller);
            }
        }
    }

    static Reply.Refused otherCluster(long id, long own, long meant) {
        return new Reply.Refused(id, Refusal.OTHER_CLUSTER, "this is cluster %x, not %x".formatted(own, meant));
    }

    private Runnable checked(Request request, View view, Caller caller) {
        return switch (request) {
            case Request.Produce produce -> {
                RequestChecks.batch(produce, view.catalog());
                if (!RestoreGate.restoresOutput(produce, view))
                    RequestChecks.liveSource(produce.source(), view.catalog());
                RestoreGate.passBatch(produce, view);
                RequestChecks.imported(produce, view);
                Optional<String> forbidden = caller.forbids(
                        produce, view.catalog().sources().get(produce.source()).name());
                if (forbidden.isPresent())
                    yield () -> caller.reply(new Reply.Refused(produce.id(), Refusal.FORBIDDEN, forbidden.get()));
                // P6 counts from now, however long the protocol thread takes to get to it.
                long arrivalNanos = context.now();
                yield () -> ingest.submit(produce, Optional.empty(), caller, arrivalNanos);
            }
            case Request.ProgressReport mark -> {
                RequestChecks.stream(mark.source(), mark.stream(), view.catalog());
                RequestChecks.liveSource(mark.source(), view.catalog());
                yield () -> ingest.progressReport(mark, caller);
            }
            case Request.Detour detour -> {
                RequestChecks.place(0, detour.partition(), view);
                boolean mayRead = caller.mayRead(Detours.tableOf(detour.update(), view));
                yield () -> detours.pass(detour, mayRead, caller);
            }
            case Request.Leave leave -> () -> ingest.leave(leave, caller);
            case Request.ScanKeys scan -> {
                RequestChecks.place(0, scan.partition(), view);
                yield () -> keys.list(scan, caller);
            }
            case Request.GetErasedIds get -> {
                RequestChecks.place(0, get.partition(), view);
                yield () -> keys.erased(get, caller);
            }
            case Request.RestoreKeys restore -> {
                RequestChecks.place(0, restore.used().partition(), view);
                KeyTransfers.check(restore.used());
                yield () -> keys.restore(restore, caller);
            }
            case Request.RestoreStream restore -> restoring(restore, view, caller);
            case Request.ScanChecksums page -> () -> scans.scanChecksums(page, caller);
            case Request.Pin pin -> {
                RestoreGate.passPin(pin, caller, view);
                yield () -> scans.pin(pin, caller);
            }
            case Request.Unpin unpin -> () -> scans.unpin(unpin, caller);
            case Request.ScanStreams page -> () -> scans.scanStreams(page, caller);
            case Request.Sync sync -> () -> reads.sync(sync, caller);
            case Request.AwaitEpoch wait -> () -> epochWaits.await(wait, caller);
            case Request.GetEpochTime get -> () -> epochWaits.tellTime(get, caller);
            case Request.GetEpoch get -> () -> caller.reply(maps.epoch(get, ownReads::anyPendingIn));
            case Request.AwaitMembers wait -> () -> memberWaits.await(wait, caller);
            case Request.GetStandbys get -> () -> caller.reply(standbys.answer(get.id()));
            case Request.GetMap get -> () -> caller.reply(maps.map(get.id()));
            case Request.Hello _,
                    Request.MeantFor _,
                    Request.ForProcess _,
                    Request.RunBackupTask _,
                    Request.Read _,
                    Request.ReadRows _,
                    Request.ReadOutput _,
                    Request.Query _,
                    Request.Update _,
                    Request.DeleteDropped _,
                    Request.ForController _ ->
                throw new MalformedException("unexpected " + request.getClass().getSimpleName());
        };
    }

    /** A batch that covers offsets but holds no events moves its stream on. */
    private Runnable restoring(Request.RestoreStream restore, View view, Caller caller) {
        Reply.StreamOffset at = restore.stream().position();
        var skip = new Request.Produce(
                restore.id(), 0, at.source(), at.stream(), 0, at.nextOffset(), 0, new byte[0], 0, at.state());
        RequestChecks.batch(skip, view.catalog());
        List<Span> spans = restore.stream().checksums().stream().map(Span::of).toList();
        RequestChecks.checksums(spans, skip.to());
        return () -> ingest.submit(skip, Optional.of(restore.stream()), caller, context.now());
    }
}
