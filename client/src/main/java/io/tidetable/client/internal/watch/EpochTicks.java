package io.tidetable.client.internal.watch;

import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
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

    private record Waiter(long epoch, int rows, CompletableFuture<Long> tick) {}

    private final Dispatcher dispatcher;
    private final List<Waiter> waiting = new ArrayList<>();
    private final Queue<Waiter> due = new ArrayDeque<>();
    private long newest;
    private boolean asking;
    private boolean waking;

    public EpochTicks(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    /** Gives the newest known epoch once that is a later one, or after about an interval without any. Never fails. */
    synchronized CompletableFuture<Long> after(long epoch, int rows) {
        var waiter = new Waiter(epoch, rows, new CompletableFuture<>());
        if (epoch < newest) due.add(waiter);
        else waiting.add(waiter);
        goOn();
        return waiter.tick;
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
        if (!waking && !due.isEmpty()) {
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
        waiting.removeIf(waiter -> (wakesAll || waiter.epoch < newest) && due.add(waiter));
        goOn();
    }

    private void wakeSome() {
        List<Waiter> woken = new ArrayList<>();
        long epoch;
        synchronized (this) {
            for (int rows = 0; rows < ROWS_PER_STEP && !due.isEmpty(); ) {
                rows += due.element().rows;
                woken.add(due.remove());
            }
            epoch = newest;
            waking = false;
            goOn();
        }
        woken.forEach(waiter -> waiter.tick.complete(epoch));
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
