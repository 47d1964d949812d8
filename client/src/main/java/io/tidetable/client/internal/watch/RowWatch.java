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

/** Reads its rows once for each epoch, until some have changed. Each step follows the last, so only {@link #close} runs beside one. */
public final class RowWatch implements Watch {
    /** One read of all the rows, in the job that has them. */
    public record Look(JobId job, EpochTicks ticks, RowSet rows) {}

    private record Position(JobId job, EpochTicks ticks, long epoch, boolean stale) {
        Position asStale() {
            return new Position(job, ticks, epoch, true);
        }
    }

    private final ReadSet reads;
    private final Dispatcher dispatcher;
    private final Supplier<CompletableFuture<Look>> reader;
    private final RowDigests digests;
    private volatile CompletableFuture<Event> awaited = CompletableFuture.completedFuture(null);
    private volatile boolean closed;

    /** Null until the first read. */
    private @Nullable Position position;

    /** A read that was still open when the rows were reported stale. */
    private @Nullable CompletableFuture<Look> overdue;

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

    /** The caller gets a copy, since cancelling the future itself would leave a step running beside the next call's. */
    @Override
    public CompletableFuture<Event> nextAsync() {
        if (!awaited.isDone()) throw new IllegalStateException("the watch's last event has not come yet");
        CompletableFuture<Event> event = new CompletableFuture<>();
        awaited = event;
        if (closed) close();
        else if (position == null || overdue != null) look(event);
        else lookAtNextEpoch(position, event);
        return event.copy();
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

    private void lookAtNextEpoch(Position from, CompletableFuture<Event> event) {
        var unused = from.ticks
                .after(Math.max(from.epoch, lastTick), reads.size())
                .thenAccept(tick -> {
                    lastTick = tick;
                    if (!closed) look(event);
                });
    }

    private void look(CompletableFuture<Event> event) {
        CompletableFuture<Look> read = Objects.requireNonNullElseGet(
                overdue, () -> CompletableFuture.completedFuture(reader).thenCompose(Supplier::get));
        overdue = null;
        Position before = position;
        var settled = new AtomicBoolean();
        // Silence means that the rows are fresh, so the caller must not wait for the read's whole timeout to hear
        // otherwise.
        Future<?> patience = before == null || before.stale || read.isDone()
                ? CompletableFuture.completedFuture(null)
                : before.ticks.afterAnInterval(() -> {
                    if (settled.getAndSet(true)) return;
                    overdue = read;
                    moveTo(before.asStale(), List.of(), event);
                });
        var unused = read.whenComplete((look, failure) -> {
            if (settled.getAndSet(true)) return;
            patience.cancel(false);
            if (failure == null) onRows(look, event);
            else onFailure(Futures.cause(failure), event);
        });
    }

    private void onRows(Look look, CompletableFuture<Event> event) {
        Position before = position;
        if (before != null && !before.job.equals(look.job)) {
            event.completeExceptionally(RefusedException.invalid(
                    "the rows now belong to job '" + look.job.name() + "', which has other epochs: start a new watch"));
            return;
        }
        RowSet rows = look.rows;
        List<Change> changes = digests.takeChanges(rows).stream()
                .map(place -> new Change(place, reads.row(place), rows.row(place)))
                .toList();
        moveTo(new Position(look.job, look.ticks, rows.epoch(), rows.anyStale(0, rows.size())), changes, event);
    }

    private void onFailure(Throwable failure, CompletableFuture<Event> event) {
        Position before = position;
        if (before == null || dispatcher.closed() || !passes(failure)) event.completeExceptionally(failure);
        else moveTo(before.asStale(), List.of(), event);
    }

    private static boolean passes(Throwable failure) {
        return failure instanceof RefusedException refused
                && (Call.passes(refused.reason()) || refused.reason() == Refusal.EPOCH_GONE);
    }

    private void moveTo(Position now, List<Change> changes, CompletableFuture<Event> event) {
        boolean isNews = !changes.isEmpty() || position == null || position.stale != now.stale;
        position = now;
        if (isNews) event.complete(new Event(now.epoch, now.stale, changes));
        else lookAtNextEpoch(now, event);
    }
}
