package io.tidetable.core.epoch;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Programs;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToRunner;
import io.tidetable.core.message.ToWitness;
import io.tidetable.core.port.Caller;
import io.tidetable.core.port.Lane;
import io.tidetable.core.port.Peer;
import io.tidetable.core.port.Program;
import io.tidetable.core.port.Workers;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Layout;
import io.tidetable.core.state.Span;
import io.tidetable.core.state.StreamId;
import io.tidetable.core.state.StreamPosition;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Takes producers' batches, has them routed to the owners as they come, offers them to epochs, and answers at commit. */
public final class Intake {
    /** How long the answer to a tick waits for read tasks. Later ones go into the next epoch. */
    private static final Duration ROUTING_GRACE = Duration.ofMillis(60);

    /** The point of the interval at which busy streams are routed ahead of the tick. */
    private static final double ROUTING_AHEAD = 0.8;

    private static final int MOST_BATCHES = 50_000;
    private static final String SIDELINED = "this node is sidelined, and takes no input";

    private final Context context;
    private final ClusterState state;
    private final Lease lease;
    private final Programs programs;
    private final BooleanSupplier hasUpdates;
    private final Witness witness;
    private final SlowStart slowStart;

    private final InputLag lag;
    private final Map<StreamId, Backlog> streams = new LinkedHashMap<>();
    private final Set<StreamId> checked = new LinkedHashSet<>();
    private final List<Attempt> sealed = new ArrayList<>();
    private final Set<Attempt> routing = new LinkedHashSet<>();
    private long generation = -1;
    private long version = -1;
    private int jobVersion;
    private long nextAttempt;
    private long heldBytes;
    private int heldBatches;
    private ToRunner.@Nullable Tick tick;
    private long tickNanos;
    private long sealedByTick;

    public Intake(Context context, Lease lease, Programs programs, BooleanSupplier hasUpdates) {
        this.context = context;
        this.state = context.state();
        this.lease = lease;
        this.programs = programs;
        this.hasUpdates = hasUpdates;
        witness = new Witness(context, this::checked);
        slowStart = new SlowStart(context);
        lag = new InputLag(context, streams);
    }

    /** @param restored a backup's checksums of the offsets that an empty batch skips */
    public void submit(Request.Produce request, List<Span> restored, Caller caller, long arrivalNanos) {
        StreamPosition position = state.stream(new StreamId(request.source(), request.stream()));
        Backlog stream = streams.get(position.stream());
        if (stream == null) stream = new Backlog(position, context.tuning().rangeBytes(), slowStart::windowBytes);
        var submission =
                new Submission(request, caller, arrivalNanos, context.host().stalledNanos());
        submission.restored = restored;
        Optional<Reply.Refused> refusal = refusal(request, position, stream);
        if (refusal.isPresent()) {
            if (refusal.get().reason() != Refusal.INVALID) lag.answered(position.stream(), submission.queuedNanos());
            caller.reply(refusal.get());
            return;
        }
        stream.compare(submission, position);
        if (request.from() < position.next() && stream.answer(submission, position, state.committed(), false)) {
            if (request.to() <= position.next() && !submission.differs())
                lag.answered(position.stream(), submission.queuedNanos());
            return;
        }
        streams.put(position.stream(), stream);
        heldBytes += request.events().length;
        heldBatches++;
        stream.add(submission);
        if (submission.inDoubt(position.next())) witness.inquire(submission, position.next());
        route(stream, false);
    }

    public void watermark(Request.Watermark mark, Caller caller) {
        Optional<String> why = unavailable();
        if (why.isPresent()) caller.reply(new Reply.Refused(mark.id(), Refusal.UNAVAILABLE, why.get()));
        else lag.heard(mark, caller);
    }

    public void leave(Request.Leave leave, Caller caller) {
        lag.left(leave);
        caller.reply(new Reply.Done(leave.id()));
    }

    /** Call several times a second. */
    public void review() {
        unavailable().ifPresent(lag::turnAway);
        lag.review();
    }

    /** Why this node takes no input, if it takes none. */
    private Optional<String> unavailable() {
        if (!lease.held()) return Optional.of("this node is cut off from the control majority");
        return state.spares(context.self().name()) ? Optional.of(SIDELINED) : Optional.empty();
    }

    public void receive(Peer from, ToWitness message) {
        witness.receive(from, message);
    }

    /** A batch of the stream is no longer in doubt. Thousands may be so at once, and one pass serves them all. */
    private void checked(StreamId id) {
        if (checked.isEmpty()) context.host().execute(this::takeChecked);
        checked.add(id);
    }

    private void takeChecked() {
        checked.stream().map(streams::get).filter(Objects::nonNull).forEach(stream -> {
            stream.takeAll();
            route(stream, false);
        });
        checked.clear();
        answer();
    }

    private Optional<Reply.Refused> refusal(Request.Produce request, StreamPosition position, Backlog stream) {
        Optional<String> why = unavailable();
        if (why.isPresent()) return Optional.of(new Reply.Refused(request.id(), Refusal.UNAVAILABLE, why.get()));
        if (position.closed() && !request.closes())
            return Optional.of(new Reply.Refused(
                    request.id(),
                    Refusal.INVALID,
                    "stream '" + request.stream() + "' has been closed for good: use another name"));
        if (position.next() == 0 && state.streams().size() >= ClusterState.MOST_STREAMS && !request.closes())
            return Optional.of(new Reply.Refused(
                    request.id(),
                    Refusal.INVALID,
                    "the cluster has " + ClusterState.MOST_STREAMS + " streams: reuse one, or run close-streams"));
        // A stream with nothing under way may go over the limit, or batches behind a refused one could hold all the
        // room.
        long room = stream.idle() && stream.continuedBy(request) ? 2 : 1;
        if (heldBytes >= room * context.tuning().backlogBytes() || heldBatches >= room * MOST_BATCHES) {
            return Optional.of(new Reply.Refused(request.id(), Refusal.BUSY, "this node's backlog of input is full"));
        }
        return Optional.empty();
    }

    public void reconcile() {
        if (version != state.version()) {
            version = state.version();
            boolean rewind = generation != state.generation();
            generation = state.generation();
            slowStart.follow(rewind);
            streams.forEach((id, stream) -> stream.follow(state.stream(id), rewind, witness::remember));
            if (state.spares(context.self().name())) streams.values().forEach(stream -> stream.abandon(SIDELINED));
            // In an outage producers go from node to node. Routing all that they left behind would prolong it.
            if (rewind)
                streams.values().stream()
                        .filter(Backlog::deserted)
                        .forEach(stream -> stream.abandon("the producer hung up"));
            sealed.removeIf(attempt -> attempt.over);
            if (rewind) tick = null;
            witness.reconcile();
            lag.follow();
        }
        if (jobVersion != state.job().number()) {
            jobVersion = state.job().number();
            List<Attempt> old = List.copyOf(routing);
            if (!old.isEmpty()) programs.restartUnless(() -> old.stream().noneMatch(routing::contains));
        }
        answer();
        streams.values().forEach(stream -> route(stream, false));
    }

    /** Call when the horizon has moved, too. */
    public void answer() {
        heldBytes = 0;
        heldBatches = 0;
        streams.forEach((id, stream) -> {
            stream.answer(state.stream(id), state.committed(), lease.horizonNanos());
            stream.inquire(witness);
            heldBytes += stream.heldBytes();
            heldBatches += stream.heldBatches();
            if (stream.heldBatches() == 0) lag.answered(id, stream.queuedNanos());
        });
        streams.values().removeIf(stream -> stream.heldBatches() == 0);
    }

    private void route(Backlog stream, boolean all) {
        if (!state.layout().routable() || !programs.ready()) return;
        for (Attempt attempt = stream.seal(all); attempt != null; attempt = stream.seal(all)) route(attempt);
    }

    private void route(Attempt attempt) {
        attempt.number = nextAttempt++;
        sealed.add(attempt);
        routing.add(attempt);
        Layout layout = state.layout();
        Program program = programs.current();
        context.workers().run(Workers.Urgency.INPUT, () -> attempt.route(program, layout.routing()), routed -> {
            routing.remove(attempt);
            if (!attempt.over) {
                for (int node = 0; node < layout.owners().size(); node++) {
                    context.send(
                            layout.owners().get(node),
                            Lane.EPOCH,
                            new ToRunner.Block(
                                    attempt.number,
                                    attempt.stream,
                                    attempt.from,
                                    routed.blocks().get(node)));
                }
                attempt.sent = new Span(attempt.from, attempt.to, routed.checksum());
            }
            reportIfRouted();
        });
    }

    public void tick(ToRunner.Tick tick) {
        if (tick.version() > state.version()) return;
        this.tick = tick;
        tickNanos = context.now();
        if (slowStart.tick()) streams.values().forEach(Backlog::takeAll);
        streams.values().forEach(stream -> route(stream, true));
        sealedByTick = nextAttempt;
        context.host().after((long) (state.intervalNanos() * ROUTING_AHEAD), this::routeAhead);
        reportIfRouted();
        if (this.tick == null) return;
        context.host().after(ROUTING_GRACE.toNanos(), () -> {
            // Under overload, epochs that took no input would only keep the workers from routing it.
            if (tick.equals(this.tick) && sealed.stream().anyMatch(attempt -> attempt.sent != null)) report(tick);
        });
        context.host().after(state.intervalNanos() / 2, () -> {
            if (tick.equals(this.tick)) report(tick);
        });
    }

    /** The last epoch has mostly ended by now, and the next must wait for whatever is left to route at its tick. */
    private void routeAhead() {
        streams.values().stream().filter(Backlog::worthRouting).forEach(stream -> route(stream, true));
    }

    private void reportIfRouted() {
        if (tick != null && routing.stream().noneMatch(attempt -> attempt.number < sealedByTick && !attempt.over))
            report(tick);
    }

    private void report(ToRunner.Tick answered) {
        tick = null;
        long now = context.now();
        long oldest = now;
        for (Backlog stream : streams.values()) oldest = Math.min(oldest, stream.unsentSinceNanos(now));
        List<ToController.Range> ranges = new ArrayList<>();
        long bytes = 0;
        for (Attempt attempt : sealed) {
            if (attempt.sent == null) continue;
            if (bytes < context.tuning().epochBytes())
                ranges.add(new ToController.Range(
                        attempt.stream,
                        attempt.sent,
                        attempt.parts(sealed.size()),
                        attempt.number,
                        attempt.events,
                        attempt.bytes,
                        now - attempt.arrivalNanos));
            else oldest = Math.min(oldest, attempt.arrivalNanos);
            bytes += attempt.bytes;
        }
        context.tellController(new ToController.Report(
                answered.tick(),
                ranges,
                now - oldest,
                lag.report(answered.tick(), tickNanos, ranges),
                OutsideLag.of(context),
                hasUpdates.getAsBoolean(),
                context.memoryFull(),
                context.host().wallMillis()));
    }

    public long backlogBytes() {
        return heldBytes;
    }
}
