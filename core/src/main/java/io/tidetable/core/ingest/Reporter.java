package io.tidetable.core.ingest;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Programs;
import io.tidetable.core.message.StreamQuotas;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.Stopwatch;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.meter.EpochStep;
import io.tidetable.wire.frame.RemoteClock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Has each stream's share routed in time for the tick, and answers the tick with the ranges that have been sent. */
final class Reporter {
    /**
     * The answer to a tick waits this part of an interval for live read tasks. Input that is left to the next epoch makes
     * every read stale, where a wait only uses up slack. So it gives up only when no slack is left anyway.
     */
    private static final int ROUTING_WAIT_DIVISOR = 2;

    /** The point between two ticks at which busy streams are routed ahead of the tick. */
    private static final double ROUTING_AHEAD = 0.8;

    private static final long NOT_YET = -1;

    private final Context context;
    private final Lease lease;
    private final ClusterState state;
    private final Collection<Backlog> streams;
    private final BooleanSupplier hasUpdates;
    private final Supplier<ToController.Memory> memory;
    private final ReadTasks tasks;
    private final InputLag lag;
    private final FinishedStreams finished;
    private StreamQuotas quotas;
    private Runnable reporting = () -> {};

    private RemoteClock controllersClock = new RemoteClock();
    private Peer clockOwner;
    private ToExecutor.@Nullable Tick tick;

    /** By when the controller had sent it. Its arrival would age all input by as long as this node was paused. */
    private long tickNanos;

    private long startedByTick;
    private long committed;
    /** When this node learnt of that commit. */
    private long committedNanos;

    /** Whether it has answered a tick since. */
    private boolean hasReported;

    Reporter(
            Context context,
            Lease lease,
            Programs programs,
            Collection<Backlog> streams,
            InputLag lag,
            BooleanSupplier hasUpdates,
            Supplier<ToController.Memory> memory) {
        this.memory = memory;
        this.context = context;
        this.lease = lease;
        this.streams = streams;
        this.lag = lag;
        this.hasUpdates = hasUpdates;
        state = context.state();
        clockOwner = state.controller();
        tasks = new ReadTasks(context, programs, this::reportIfRouted);
        finished = new FinishedStreams(state);
        quotas = StreamQuotas.first(context.tuning().rangeBytes());
        committedNanos = context.now();
    }

    void onReport(Runnable reporting) {
        this.reporting = reporting;
    }

    FinishedStreams finished() {
        return finished;
    }

    StreamQuotas quotas() {
        return quotas;
    }

    /** R2: call once the streams have followed the state of a new routing version. */
    void rewind() {
        tick = null;
        quotas = quotas.afterOutage();
        tasks.rewind(inTurn());
        if (!clockOwner.equals(state.controller())) controllersClock = new RemoteClock();
        clockOwner = state.controller();
    }

    void reconcile() {
        if (committed != state.committed()) {
            committedNanos = context.now();
            // A commit that is only read from the log may be of any age, and so may one that comes after an outage.
            // The stopwatch runs on while batch time stands still, so that the next controller can make up the pause.
            if (hasReported && lease.held() && !state.arrears().any())
                context.ports().stopwatch().set(state.committed(), state.committedMillis());
            hasReported = false;
        }
        committed = state.committed();
        tasks.reconcile();
        inTurn().forEach(this::route);
    }

    /** The streams, in the order in which they get the room that there is. */
    private List<Backlog> inTurn() {
        return streams.stream()
                .sorted(Comparator.comparingLong(stream -> stream.turn.servedAt))
                .toList();
    }

    void route(Backlog stream) {
        tasks.start(stream, false);
    }

    void tick(ToExecutor.Tick tick) {
        if (tick.version() > state.version()) return;
        // The last epoch was given up for its size, and this node has since routed as much again.
        if (tasks.follow(tick.quota())) {
            streams.forEach(Backlog::startOver);
            tasks.startOver();
        }
        streams.forEach(stream -> stream.follow(tick.quota()));
        tasks.reconcile();
        long now = context.now();
        controllersClock.heard(tick.sentNanos(), now);
        this.tick = tick;
        tickNanos = controllersClock.localAt(tick.sentNanos());
        startedByTick = NOT_YET;
        long intervalNanos = state.intervalNanos();
        context.host()
                .after(
                        tickNanos - now + (long) (context.tuning().beatNanos(intervalNanos) * ROUTING_AHEAD),
                        this::routeAhead);
        // Input that has lain unread since long before the tick would cost more freshness than waiting for it does.
        if (now - context.host().stalledNanos() < tickNanos - intervalNanos / 4)
            context.host().after(intervalNanos / InputLag.CATCH_UP_DIVISOR, () -> cut(tick));
        else cut(tick);
    }

    private void cut(ToExecutor.Tick tick) {
        if (!tick.equals(this.tick)) return;
        inTurn().forEach(stream -> tasks.start(stream, true));
        startedByTick = tasks.nextNumber();
        reportIfRouted();
        if (this.tick == null) return;
        long waitNanos = state.intervalNanos() / ROUTING_WAIT_DIVISOR;
        long pausedBefore = context.host().pausedNanos();
        Runnable giveUp = () -> {
            if (tick.equals(this.tick)) report(tick);
        };
        // Workers stand still with their process, so the time of a pause is added to the wait.
        context.host()
                .after(
                        waitNanos,
                        () -> context.host()
                                .after(Math.min(waitNanos, context.host().pausedNanos() - pausedBefore), giveUp));
    }

    /** The last epoch has mostly ended by now, and the next must wait for whatever is left to route at its tick. */
    private void routeAhead() {
        streams.stream().filter(Backlog::worthRouting).forEach(stream -> tasks.start(stream, true));
    }

    private void reportIfRouted() {
        if (tick != null && startedByTick != NOT_YET && !tasks.liveRunningBefore(startedByTick)) report(tick);
    }

    private void report(ToExecutor.Tick answered) {
        tick = null;
        tasks.checkTimes(streams, answered.clocks());
        long now = context.now();
        List<ToController.Range> ranges = new ArrayList<>();
        StreamQuotas next = answered.quotas().or(quotas);
        offer(false, next, ranges, now);
        offer(true, next, ranges, now);
        tasks.flush(new ToExecutor.Offer(
                answered.tick(),
                ranges.stream().map(ToController.Range::attempt).toList()));
        long oldest = now;
        List<ToController.Demand> demands = new ArrayList<>();
        for (Backlog stream : streams) {
            oldest = Math.min(oldest, stream.unofferedSinceNanos(now));
            stream.demand().ifPresent(demands::add);
        }
        quotas = next;
        hasReported = true;
        var age = new ToController.InputAge(
                now - oldest, lag.report(answered.tick(), tickNanos, ranges), OutsideLag.of(context));
        var input = new ToController.Input(ranges, demands, lag.takeBehind(), finished.take());
        long events = ranges.stream().mapToLong(ToController.Range::events).sum();
        context.host().passed(EpochStep.REPORTED, state.nextEpoch(), events);
        reporting.run();
        context.tellController(new ToController.Report(
                answered.tick(), input, age, hasUpdates.getAsBoolean(), memory.get(), clocks(now)));
        for (Backlog stream : streams) {
            stream.takeAll();
            route(stream);
        }
    }

    private ToController.Clocks clocks(long now) {
        Optional<Stopwatch.Reading> measured = context.ports().stopwatch().read();
        long sinceCommitNanos = measured.isEmpty()
                ? 0
                : TimeUnit.MILLISECONDS.toNanos(measured.get().batchMillis() - state.committedMillis())
                        - (now - tickNanos);
        return new ToController.Clocks(
                context.host().wallMillis(),
                Math.max(sinceCommitNanos, tickNanos - committedNanos),
                measured.map(Stopwatch.Reading::epoch).orElse(ToController.Clocks.UNMEASURED));
    }

    /**
     * Offers the attempts of one kind that have been sent, as far as they continue their streams. They were routed under
     * the last shares. If those have fallen by over half since, as when an overload begins, the rest waits.
     */
    private void offer(boolean bulk, StreamQuotas next, List<ToController.Range> ranges, long now) {
        long nodeRoom = context.tuning().epochBytes();
        Map<StreamId, Long> streamRoom = new HashMap<>();
        for (Attempt attempt : tasks.started()) {
            if (attempt.bulk != bulk) continue;
            long room = streamRoom.getOrDefault(attempt.stream, 2 * next.bytes(bulk));
            // These get epochs that the other input has no part in, so that must not crowd them out.
            boolean apart =
                    attempt.large || attempt.stream.freesMemory(state.job().catalog());
            attempt.offered = attempt.sent != null && !attempt.withheld && room > 0 && (nodeRoom > 0 || apart);
            // Live input is routed while the epoch before runs. Bulk input waits for the commit, so as not to slow it.
            attempt.holdsShare = !attempt.offered || (bulk && !next.bulkAlone());
            streamRoom.put(attempt.stream, attempt.offered ? room - attempt.bytes : 0);
            if (attempt.sent == null || !attempt.offered) continue;
            if (!apart) nodeRoom -= attempt.bytes;
            ranges.add(new ToController.Range(
                    attempt.stream,
                    attempt.sent,
                    attempt.parts(tasks.started().size()),
                    attempt.standaloneBatches(),
                    attempt.number,
                    attempt.events,
                    attempt.bytes,
                    now - attempt.arrivalNanos,
                    attempt.batches(),
                    attempt.large,
                    attempt.kind,
                    attempt.state(),
                    attempt.time,
                    attempt.owner(),
                    attempt.after()));
        }
    }
}
