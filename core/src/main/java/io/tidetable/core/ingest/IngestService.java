package io.tidetable.core.ingest;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Programs;
import io.tidetable.core.message.Backpressure;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.FeedGate;
import io.tidetable.core.metadata.Sinks;
import io.tidetable.core.metadata.StreamPosition;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.RefusalDetail;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.Predecessor;
import io.tidetable.wire.batch.StreamNotes;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.view.Problem;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Takes producers' batches, holds them for the {@link Reporter} to offer to epochs, and answers at commit. */
public final class IngestService {
    private static final int MAX_BATCHES = 50_000;
    private static final String FENCED = "this node is fenced, and takes no input";
    private static final String RUNS_AHEAD = "runs ahead of event time, and must wait for the slower streams";
    private static final String YIELDS = "must wait, because memory is at its limit until event time has caught up";

    /** The refusal of a stream that must wait is delayed by this part of an interval, since its sender tries again almost at once. */
    private static final int PUSH_BACK_DIVISOR = 2;

    private final Context context;
    private final ClusterState state;
    private final Lease lease;
    private final Resends resends = new Resends();
    private final Reporter reporter;
    private final InputLag lag;
    private final GatedTables gatedTables;
    private final BulkGate bulkGate;
    private final Map<StreamId, Backlog> streams = new LinkedHashMap<>();
    private Set<EpochRun.StreamHash> ahead = Set.of();

    /** While memory is at its limit, the only streams that are taken. Otherwise none. */
    private Set<EpochRun.StreamHash> only = Set.of();

    /** The nodes whose memory limit keeps all new events out. None while {@link #only} lets some in. */
    private List<String> full = List.of();

    private Backpressure backpressure = Backpressure.NONE;

    /** The outputs whose sinks have used up their budgets. */
    private List<String> fullOutputs = List.of();

    private long jobVersion;
    private long routingVersion = -1;
    private long version = -1;
    private boolean paused;
    private final GateWatch gate;
    private long heldBytes;
    private int heldBatches;

    public IngestService(
            Context context,
            Lease lease,
            Programs programs,
            BooleanSupplier hasUpdates,
            Supplier<ToController.Memory> memory) {
        this.context = context;
        this.state = context.state();
        this.lease = lease;
        gate = new GateWatch(context);
        gatedTables = new GatedTables(programs, gate);
        lag = new InputLag(context, lease, streams, this::shareBytes);
        reporter = new Reporter(context, lease, programs, streams.values(), lag, hasUpdates, memory);
        bulkGate = new BulkGate(context);
    }

    /** @param restored for the empty batch that starts a stream where a backup has it */
    public void submit(
            Request.Produce request, Optional<Reply.StreamChecksums> restored, Caller caller, long arrivalNanos) {
        StreamPosition position = state.stream(new StreamId(request.source(), request.stream()));
        Backlog stream = streams.get(position.stream());
        if (stream == null) stream = new Backlog(position, context.tuning().rangeBytes(), this::shareBytes);
        Sequence sequence = resends.sequenceOf(request, caller, position.stream());
        var submission = new Submission(
                request, caller, sequence, arrivalNanos, context.host().stalledNanos());
        submission.findPredecessors(state.job().catalog());
        restored.ifPresent(backup ->
                submission.restored = backup.checksums().stream().map(Span::of).toList());
        submission.restoredOwner = restored.map(Reply.StreamChecksums::owner);
        String owner = StreamNotes.subjectOf(request.stream())
                .map(subject -> state.stream(new StreamId(request.source(), subject)))
                .orElse(position)
                .owner();
        boolean isOwners = submission.nextOwner(owner).isPresent();
        if (!isOwners && request.to() > Math.max(request.from(), position.next())) {
            caller.reply(submission.notOwners());
            return;
        }
        if (!request.bulk() && request.count() > 0 && unavailable().isEmpty())
            lag.arrived(
                    position.stream(),
                    caller,
                    stream.heldBytes(),
                    request.options().passedOn());
        Optional<Reply.Refused> refusal = refusal(request, position, stream, submission.queuedNanos());
        // The previous batch on this connection was refused. If that was a resend, this batch leaves no gap, and we
        // would
        // accept new events before checking that the resend matched. So refuse this batch too.
        if (refusal.isEmpty() && request.from() != sequence.to && sequence.to < position.next())
            refusal = Optional.of(submission.turnedBack());
        sequence.turnedBackTo = request.to();
        if (refusal.isPresent()) {
            if (refusal.get().reason() != Refusal.INVALID) lag.answered(position.stream(), submission.queuedNanos());
            if (refusal.get().reason() == Refusal.UNAVAILABLE) lag.turnedAway(position.stream());
            lag.refused(position.stream());
            caller.reply(refusal.get());
            return;
        }
        if (isOwners) reporter.finished().heard(request);
        if (mustWait(request, position)) {
            pushBack(submission, caller, position.stream(), waitsForSlowStreams(request.id(), position.stream()));
            return;
        }
        if (request.bulk() && hasNewEvents(request, position) && !bulkGate.passes(request, position)) {
            pushBack(submission, caller, position.stream(), bulkGate.refusal(request.id()));
            return;
        }
        sequence.to = request.to();
        resends.arrived(submission, position);
        boolean mayBeKnown = request.from() < position.next() || sequence.conflictsBefore(request.from());
        if (mayBeKnown && stream.answer(submission, position, state.wholeEpoch())) {
            if (request.to() <= position.next() && !submission.differs())
                lag.answered(position.stream(), submission.queuedNanos());
            return;
        }
        streams.put(position.stream(), stream);
        heldBytes += request.events().length;
        heldBatches++;
        stream.add(submission);
        reporter.route(stream);
    }

    /** Such a stream may still ask where it stands, send again what is committed, skip offsets, and be closed. */
    private boolean mustWait(Request.Produce request, StreamPosition position) {
        return needsAdmission(request, position)
                && !FeedGate.onlyDeletes(position.stream(), request.state())
                && (yieldsToSlowest(position.stream())
                        || (!ahead.isEmpty() && ahead.contains(hash(position.stream()))));
    }

    /** A batch that sets the stream's state needs offsets to do so, and a producer's batch is part of its own stream. */
    private static boolean skipsAnothersOffsets(Request.Produce request, StreamPosition position) {
        return request.standalone()
                && request.count() == 0
                && request.state().isEmpty()
                && !request.closes()
                && request.to() > Math.max(request.from(), position.next())
                && position.next() > 0
                && position.whole().checked();
    }

    private static boolean hasNewEvents(Request.Produce request, StreamPosition position) {
        return request.to() > Math.max(request.from(), position.next())
                && request.events().length > 0
                && !request.closes();
    }

    /** A feed that closed the gate with an empty batch, and could then send no events, would hold up the whole job. */
    private boolean needsAdmission(Request.Produce request, StreamPosition position) {
        return hasNewEvents(request, position)
                || (isRunningFeed(position.stream()) && request.to() > Math.max(request.from(), position.next()));
    }

    private boolean isRunningFeed(StreamId stream) {
        return stream.isFeed() && state.job().spec().restoring().isEmpty();
    }

    private boolean yieldsToSlowest(StreamId stream) {
        return !only.isEmpty() && !only.contains(hash(stream)) && !freesMemory(stream);
    }

    private boolean freesMemory(StreamId stream) {
        return stream.freesMemory(state.job().catalog()) || FeedGate.shrinksCopy(stream, state);
    }

    private static EpochRun.StreamHash hash(StreamId stream) {
        return EpochRun.StreamHash.of(stream.source(), stream.name());
    }

    private String whyItWaits(StreamId stream) {

        return "stream '" + stream.name() + "' " + (inEventTime(stream) ? RUNS_AHEAD : YIELDS);
    }

    private boolean inEventTime(StreamId stream) {
        return state.job().catalog().hasEventTime(stream.source());
    }

    private Reply.Refused waitsForSlowStreams(long id, StreamId stream) {
        return new Reply.Refused(
                id,
                Refusal.BUSY,
                whyItWaits(stream),
                inEventTime(stream) ? RefusalDetail.RUNS_AHEAD : RefusalDetail.NONE);
    }

    /**
     * The batch waits at its sender. Here it would take the room that the slow streams need, and would hold up every
     * question for a stream's position, which waits for all earlier input.
     */
    private void pushBack(Submission submission, Caller caller, StreamId stream, Reply.Refused refusal) {
        long waitNanos = state.intervalNanos() / PUSH_BACK_DIVISOR;
        long queuedNanos = submission.queuedNanos();
        lag.pushedBack(stream, queuedNanos);
        // The timer must not keep the submission, because no limit counts its events.
        context.host().after(waitNanos, () -> {
            lag.pushedBack(stream, queuedNanos + waitNanos);
            caller.reply(refusal);
        });
    }

    /** @param reporting runs just before this node answers a tick */
    public void onReport(Runnable reporting) {
        reporter.onReport(reporting);
    }

    /** Tells the controller which senders have come and gone. */
    public void nameSenders() {
        lag.nameSenders();
    }

    public List<Problem> problems() {
        return lag.problems();
    }

    public void progressReport(Request.ProgressReport mark, Caller caller) {
        Optional<String> why = unavailable();
        if (why.isEmpty()) {
            lag.heard(mark, caller);
            return;
        }
        lag.turnedAway(new StreamId(mark.source(), mark.stream()));
        caller.reply(new Reply.Refused(mark.id(), Refusal.UNAVAILABLE, why.get()));
    }

    public void leave(Request.Leave leave, Caller caller) {
        lag.left(leave);
        caller.reply(new Reply.Done(leave.id()));
    }

    /** Call several times a second. */
    public void review() {
        unavailable().ifPresent(lag::turnAway);
        lag.review();
        resends.review();
    }

    /** Why this node takes no input, if it takes none. */
    private Optional<String> unavailable() {
        if (!lease.held()) return Optional.of("this node is cut off from the control majority");
        if (state.nodes().leaving(context.self().name())) return Optional.of("this node is stopping or drained");
        return state.nodes().spares(context.self().name()) ? Optional.of(FENCED) : Optional.empty();
    }

    private Optional<Reply.Refused> refusal(
            Request.Produce request, StreamPosition position, Backlog stream, long queuedNanos) {
        Optional<String> why = unavailable();
        if (why.isPresent()) return Optional.of(new Reply.Refused(request.id(), Refusal.UNAVAILABLE, why.get()));
        // A port may hear of the finalized upgrade before this node does.
        if (!request.options().after().isEmpty() && Format.V9.isAfter(state.format()))
            return Optional.of(new Reply.Refused(
                    request.id(), Refusal.BUSY, "a batch can follow others only once the upgrade is finalized"));
        if (position.closed() && !request.closes())
            return Optional.of(new Reply.Refused(
                    request.id(),
                    Refusal.INVALID,
                    "stream '" + request.stream() + "' has been closed for good: use another name"));
        if (skipsAnothersOffsets(request, position))
            return Optional.of(
                    new Reply.Refused(
                            request.id(),
                            Refusal.INVALID,
                            "stream '" + request.stream()
                                    + "' has an event at every offset, and its sender's next events would be refused"
                                    + " if an empty batch skipped theirs. Put the gap in a batch with events, or send it by a producer"));
        if (position.next() == 0 && state.streams().size() >= ClusterState.MAX_STREAMS && !request.closes())
            return Optional.of(new Reply.Refused(
                    request.id(),
                    Refusal.INVALID,
                    "the cluster has " + ClusterState.MAX_STREAMS + " streams: reuse one, or run close-streams"));
        if (hasNewEvents(request, position)) {
            Optional<Reply.Refused> outdated =
                    OutdatedBatches.refusal(request, state.job().catalog());
            if (outdated.isPresent()) return outdated;
        }
        if (FeedGate.isOutdated(position.stream(), request.state(), state))
            return Optional.of(outdatedFeed(request.id()));
        // Held here, the batch could still commit after its sender had given up, so the sender would learn no outcome.
        if (isKeptOut(position.stream(), request.state()) && needsAdmission(request, position)) {
            lag.pushedBack(position.stream(), queuedNanos);
            return Optional.of(keptOut(request.id()));
        }
        if (!fullOutputs.isEmpty() && hasNewEvents(request, position) && !SinkState.isStream(request.stream())) {
            lag.pushedBack(position.stream(), queuedNanos);
            return Optional.of(new Reply.Refused(
                    request.id(),
                    Refusal.BUSY,
                    "no events are taken, because the Kafka sinks of " + fullOutputs
                            + " have used up their budgets for unwritten records"));
        }
        // The last quarter is kept for streams that lack their share, or other streams could hold all the room.
        boolean lacksShare = stream.idle() || (reporter.quotas().calmTicks() == 0 && !stream.hasShare());
        double room = lacksShare && stream.continuedBy(request) ? 1 : 0.75;
        if (heldBytes >= room * context.tuning().backlogBytes() || heldBatches >= room * MAX_BATCHES) {
            return Optional.of(new Reply.Refused(request.id(), Refusal.BUSY, "this node's backlog of input is full"));
        }
        return Optional.empty();
    }

    public void reconcile() {
        if (version != state.version()) {
            version = state.version();
            fullOutputs = new Sinks(state).full();
            paused = state.job().spec().paused();
            gate.follow();
            boolean rewind = routingVersion != state.routingVersion();
            routingVersion = state.routingVersion();
            streams.forEach((id, stream) -> stream.follow(state.stream(id), resends));
            if (jobVersion != state.job().number())
                streams.values().forEach(stream -> stream.judgeAgain(state.job().catalog()));
            jobVersion = state.job().number();
            if (state.nodes().spares(context.self().name())) streams.values().forEach(stream -> stream.abandon(FENCED));
            // In an outage producers go from node to node. Routing all that they left behind would prolong it.
            if (rewind) {
                streams.values().stream()
                        .filter(Backlog::deserted)
                        .forEach(stream -> stream.abandon("the producer hung up"));
                reporter.rewind();
            }
            lag.follow();
        }
        gatedTables.follow(full.isEmpty(), state);
        answer();
        reporter.reconcile();
    }

    /** Call when the closed timestamp has moved, too. */
    public void answer() {
        heldBytes = 0;
        heldBatches = 0;
        streams.forEach((id, stream) -> {
            stream.answer(state.stream(id), state.wholeEpoch(), lease.closedTimestampNanos());
            heldBytes += stream.heldBytes();
            heldBatches += stream.heldBatches();
            if (stream.heldBatches() == 0) lag.answered(id, stream.queuedNanos());
        });
        streams.values().removeIf(stream -> stream.heldBatches() == 0);
    }

    public void tick(ToExecutor.Tick tick) {
        bulkGate.follow(tick.checkpointsBehind());
        backpressure = tick.backpressure();
        ahead = Set.copyOf(tick.ahead());
        only = Set.copyOf(tick.only());
        full = only.isEmpty() ? tick.full() : List.of();
        gate.ticked(tick.laggingCopies());
        gatedTables.follow(full.isEmpty(), state);
        // The others' batches would hold the backlog, the read tasks and the part of an epoch that the slowest need.
        streams.forEach((id, stream) -> {
            if (stream.idle() || stream.heldBytes() == 0 || !yieldsToSlowest(id)) return;
            lag.pushedBack(id, stream.queuedNanos());
            stream.abandon(whyItWaits(id));
        });
        // No epoch is open at a tick. So if this node knows the state of the tick, no epoch can take what it drops now.
        if (tick.version() == version && !state.arrears().any()) {
            streams.forEach(this::refuseIfDropped);
            if (paused || gate.isClosed() || lacksRoom()) streams.forEach(this::refuseHeld);
            streams.forEach(this::refuseOutdated);
            streams.values().forEach(stream -> stream.turnBackIfOutOfTurn(this::isCommitted));
        }
        if (paused || gate.isClosed() || !only.isEmpty() || lacksRoom()) answer();
        reporter.tick(tick);
    }

    /** Sends those streams' live producers to other nodes. What they have sent here may still commit. */
    public void shed(Set<StreamId> surplus) {
        lag.shed(surplus);
    }

    private boolean isCommitted(Predecessor events) {
        return state.stream(StreamId.of(events)).next() >= events.to();
    }

    private void refuseIfDropped(StreamId id, Backlog stream) {
        if (stream.heldBytes() == 0
                || !OutdatedBatches.isDropped(id.source(), state.job().catalog())) return;
        long next = state.stream(id).next();
        stream.drop(batch -> batch.from() >= next && batch.to() > batch.from(), OutdatedBatches::ofDropped);
    }

    private void refuseOutdated(StreamId id, Backlog stream) {
        if (id.isFeed())
            stream.drop(
                    batch -> batch.from() >= state.stream(id).next()
                            && FeedGate.isOutdated(id, batch.request().state(), state),
                    IngestService::outdatedFeed);
    }

    private static Reply.Refused outdatedFeed(long id) {
        return new Reply.Refused(id, Refusal.INVALID, "a deploy has changed the feed since these records were packed");
    }

    private void refuseHeld(StreamId id, Backlog stream) {
        if ((stream.heldBytes() == 0 && !isRunningFeed(id)) || !isKeptOut(id, StreamState.NONE)) return;
        long next = state.stream(id).next();
        lag.pushedBack(id, stream.queuedNanos());
        stream.drop(
                batch -> batch.from() >= next
                        && batch.to() > batch.from()
                        && isKeptOut(id, batch.request().state()),
                this::keptOut);
    }

    private boolean isKeptOut(StreamId stream, StreamState position) {
        // A new feed of a paused job may note where it starts, by a batch without records.
        boolean starts = stream.isFeed() && state.stream(stream).state().isEmpty();
        if (paused && !starts && !SinkState.isStream(stream.name())) return true;
        if (!gate.passes(stream)) return true;
        return lacksRoom() && !freesMemory(stream) && !FeedGate.onlyDeletes(stream, position);
    }

    /** That may last. A wait for checkpoints is short, so batches spend it in the backlog. */
    private boolean lacksRoom() {
        return !full.isEmpty() || !backpressure.disks().isEmpty();
    }

    private Reply.Refused keptOut(long id) {
        if (paused)
            return new Reply.Refused(
                    id, Refusal.BUSY, "no events are taken, because the job is paused", RefusalDetail.JOB_PAUSED);
        if (!backpressure.disks().isEmpty())
            return new Reply.Refused(id, Refusal.BUSY, "no events are taken, because " + backpressure.reason());
        if (gate.isClosed() && full.isEmpty())
            return new Reply.Refused(
                    id, Refusal.BUSY, "no events are taken until the job's feeds have loaded and caught up");
        return new Reply.Refused(
                id,
                Refusal.BUSY,
                "no events are taken, because memory is at its limit on " + full
                        + ". Add nodes, delete rows, or raise memory-limit");
    }

    private long shareBytes(boolean bulk) {
        return reporter.quotas().bytes(bulk);
    }

    public GatedTables gatedTables() {
        return gatedTables;
    }

    public long backlogBytes() {
        return heldBytes;
    }
}
