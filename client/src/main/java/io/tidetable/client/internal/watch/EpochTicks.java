package io.tidetable.client.internal.watch;

import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** Tells a client's watches of one job when to read again, with one request to the cluster for all of them. Any thread. */
public final class EpochTicks {
    /** So many rows' watches are woken in a millisecond. All at once would hold up the thread's other calls. */
    private static final int ROWS_PER_STEP = 64;

    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Telling a watch that its turn is late takes no read, so many more fit into a step. */
    private static final int LATE_PER_STEP = 1024;

    private record Waiter(long epoch, int rows, boolean impatient, CompletableFuture<OptionalLong> tick) {}

    private record Due(Waiter waiter, long sinceNanos) {}

    private final Dispatcher dispatcher;
    private final List<Waiter> waiting = new ArrayList<>();
    private final Queue<Due> impatient = new ArrayDeque<>();
    private final Queue<Due> patient = new ArrayDeque<>();
    private long newest;
    private boolean asking;
    private boolean waking;

    public EpochTicks(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    /**
     * Gives the newest known epoch once that is a later one, or after about an interval without any. Never fails.
     *
     * @param impatient whether to get no epoch, and so leave the queue, if other watches then hold this one up for an interval
     */
    synchronized CompletableFuture<OptionalLong> after(long epoch, int rows, boolean impatient) {
        var waiter = new Waiter(epoch, rows, impatient, new CompletableFuture<>());
        if (epoch < newest) enqueue(waiter, System.nanoTime());
        else waiting.add(waiter);
        goOn();
        return waiter.tick;
    }

    private boolean enqueue(Waiter waiter, long now) {
        return (waiter.impatient ? impatient : patient).add(new Due(waiter, now));
    }

    /** The queue whose first watch has waited longer. It is empty only if both are. */
    private Queue<Due> nextInTurn() {
        if (impatient.isEmpty()) return patient;
        return patient.isEmpty() || impatient.element().sinceNanos - patient.element().sinceNanos < 0
                ? impatient
                : patient;
    }

    /** The task does not run once the client is closed. */
    Future<?> afterAnInterval(Runnable task) {
        try {
            return dispatcher.loop().schedule(task, dispatcher.view().topology().intervalNanos(), TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException closed) {
            return CompletableFuture.completedFuture(null);
        }
    }

    private void goOn() {
        if (!waking && !nextInTurn().isEmpty()) {
            waking = true;
            later(STEP_NANOS, this::wakeSome);
        }
        if (asking || waiting.isEmpty()) return;
        asking = true;
        long wanted = waiting.stream().mapToLong(Waiter::epoch).min().orElseThrow() + 1;
        long intervalNanos = dispatcher.view().topology().intervalNanos();
        Duration patience = Duration.ofNanos(intervalNanos + intervalNanos / 4);
        long endNanos = System.nanoTime() + patience.toNanos();
        var question = new NodeCall<>(
                dispatcher, Reply.AtEpoch.class, id -> new Request.AwaitEpoch(id, wanted, (int) patience.toMillis()));
        var unused = dispatcher
                .submit(question.taking(Duration.ofNanos(intervalNanos)), patience, false)
                .whenComplete((answer, failure) -> {
                    // Until the epoch is revealed, a pool's watch would read the one before.
                    if (failure == null) later(answer.revealedInNanos(), () -> onAnswer(answer.epoch(), false));
                    else later(dispatcher.closed() ? 0 : endNanos - System.nanoTime(), () -> onAnswer(0, true));
                });
    }

    private synchronized void onAnswer(long epoch, boolean wakesAll) {
        asking = false;
        newest = Math.max(newest, epoch);
        long now = System.nanoTime();
        waiting.removeIf(waiter -> (wakesAll || waiter.epoch < newest) && enqueue(waiter, now));
        goOn();
    }

    private void wakeSome() {
        List<Waiter> woken = new ArrayList<>();
        List<Waiter> late = new ArrayList<>();
        OptionalLong epoch;
        synchronized (this) {
            for (int rows = 0; rows < ROWS_PER_STEP && !nextInTurn().isEmpty(); ) {
                Waiter next = nextInTurn().remove().waiter;
                rows += next.rows;
                woken.add(next);
            }
            long lateNanos = System.nanoTime() - dispatcher.view().topology().intervalNanos();
            while (late.size() < LATE_PER_STEP
                    && !impatient.isEmpty()
                    && impatient.element().sinceNanos - lateNanos < 0) late.add(impatient.remove().waiter);
            epoch = OptionalLong.of(newest);
            waking = false;
            goOn();
        }
        woken.forEach(waiter -> waiter.tick.complete(epoch));
        late.forEach(waiter -> waiter.tick.complete(OptionalLong.empty()));
    }

    /** The event loop's own timer would drop the task when the client closes, and the watches would wait for ever. */
    private void later(long nanos, Runnable task) {
        CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, this::onLoop)
                .execute(task);
    }

    private void onLoop(Runnable task) {
        try {
            dispatcher.loop().execute(task);
        } catch (RejectedExecutionException closed) {
            task.run();
        }
    }
}
