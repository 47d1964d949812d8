package io.tidetable.client.internal.watch;

import io.tidetable.client.Futures;
import io.tidetable.client.JobId;
import io.tidetable.client.ReadSet;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowSet;
import io.tidetable.client.Watch;
import io.tidetable.client.internal.net.Call;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.wire.Refusal;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads its rows once for each epoch, until some have changed. Each step follows the last. Only the calls run beside one, and they then leave its state alone. */
public final class RowWatch implements Watch {
    /** One read of all the rows, in the job that has them. */
    public record Look(JobId job, EpochTicks ticks, RowSet rows) {}

    private record Position(JobId job, EpochTicks ticks, long epoch, boolean stale) {
        Position asStale() {
            return new Position(job, ticks, epoch, true);
        }
    }

    /** An event, and the position that holds again if the caller has not taken it. */
    private record Offer(Event event, @Nullable Position before) {}

    private final ReadSet reads;
    private final Dispatcher dispatcher;
    private final Supplier<CompletableFuture<Look>> reader;
    private final RowDigests digests;
    private volatile boolean closed;

    /** The last call's future. Its holder may end it too, as by a timeout. */
    private volatile CompletableFuture<Event> awaited = CompletableFuture.completedFuture(null);

    private boolean stepping;
    private @Nullable Offer offer;

    /** Null until the first read. */
    private @Nullable Position position;

    /** It may be ahead of the rows' epoch, whose owners would otherwise be asked without a pause. */
    private long lastTick;

    /** @param reader reads through a session, which keeps the epochs from going backward */
    public RowWatch(ReadSet reads, Dispatcher dispatcher, Supplier<CompletableFuture<Look>> reader) {
        if (reads.size() == 0 || reads.size() > MAX_ROWS)
            throw RefusedException.invalid("a watch takes 1 to " + MAX_ROWS + " keys, not " + reads.size());
        this.reads = reads;
        this.dispatcher = dispatcher;
        this.reader = reader;
        digests = new RowDigests(reads.size());
    }

    @Override
    public CompletableFuture<Event> nextAsync() {
        var event = new CompletableFuture<Event>();
        boolean starts;
        synchronized (this) {
            if (!awaited.isDone()) throw new IllegalStateException("the watch's last event has not come yet");
            starts = !stepping;
            if (offer != null && !wasTaken(offer.event)) takeBack(offer);
            offer = null;
            awaited = event;
            stepping = true;
        }
        if (closed) close();
        else if (starts && position == null) look();
        else if (starts) lookAtNextEpoch(Objects.requireNonNull(position));
        return event;
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean wasTaken(Event offered) {
        return !awaited.isCompletedExceptionally() && awaited.join() == offered;
    }

    /** The event itself may be old by now, so the next read finds its changes again. */
    private void takeBack(Offer missed) {
        missed.event.changes().forEach(change -> digests.forget(change.place()));
        position = missed.before;
        lastTick = 0;
    }

    @Override
    public Event next() {
        return dispatcher.await(this::nextAsync);
    }

    @Override
    public void close() {
        closed = true;
        awaited.completeExceptionally(RefusedException.invalid("the watch has been closed"));
    }

    /** Silence means that the rows are fresh. So the caller hears otherwise once the wait for a turn, or the read, has taken an interval. */
    private void lookAtNextEpoch(Position from) {
        var unused = from.ticks
                .after(Math.max(from.epoch, lastTick), reads.size(), !from.stale)
                .thenAccept(tick -> {
                    if (closed) return;
                    if (tick.isEmpty()) moveTo(from.asStale(), List.of());
                    else {
                        lastTick = tick.getAsLong();
                        look();
                    }
                });
    }

    private void look() {
        Position before = position;
        CompletableFuture<Look> read = CompletableFuture.completedFuture(reader).thenCompose(Supplier::get);
        var settled = new AtomicBoolean();
        Future<?> patience = before == null || before.stale || read.isDone()
                ? CompletableFuture.completedFuture(null)
                : before.ticks.afterAnInterval(() -> {
                    // The read is dropped, since the session may have moved past it by the caller's next call.
                    if (settled.getAndSet(true)) return;
                    lastTick = 0;
                    moveTo(before.asStale(), List.of());
                });
        var unused = read.whenComplete((look, failure) -> {
            if (settled.getAndSet(true)) return;
            patience.cancel(false);
            if (failure == null) onRows(look);
            else onFailure(Futures.cause(failure));
        });
    }

    private void onRows(Look look) {
        Position before = position;
        if (before != null && !before.job.equals(look.job)) {
            fail(RefusedException.invalid(
                    "the rows now belong to job '" + look.job.name() + "', which has other epochs: start a new watch"));
            return;
        }
        RowSet rows = look.rows;
        List<Change> changes = digests.takeChanges(rows).stream()
                .map(place -> new Change(place, reads.row(place), rows.row(place)))
                .toList();
        moveTo(new Position(look.job, look.ticks, rows.epoch(), rows.anyStale(0, rows.size())), changes);
    }

    private void onFailure(Throwable failure) {
        Position before = position;
        if (before == null || dispatcher.closed() || !passes(failure)) fail(failure);
        else moveTo(before.asStale(), List.of());
    }

    private static boolean passes(Throwable failure) {
        return failure instanceof RefusedException refused
                && (Call.passes(refused.reason()) || refused.reason() == Refusal.EPOCH_GONE);
    }

    private void moveTo(Position now, List<Change> changes) {
        Position before = position;
        position = now;
        if (!changes.isEmpty() || before == null || before.stale != now.stale) {
            var event = new Event(now.epoch, now.stale, changes);
            endSteps(new Offer(event, before)).complete(event);
        } else if (isStillAwaited()) lookAtNextEpoch(now);
    }

    private void fail(Throwable failure) {
        endSteps(null).completeExceptionally(failure);
    }

    private synchronized CompletableFuture<Event> endSteps(@Nullable Offer made) {
        stepping = false;
        offer = made;
        return awaited;
    }

    private synchronized boolean isStillAwaited() {
        stepping = !awaited.isDone();
        return stepping;
    }
}
