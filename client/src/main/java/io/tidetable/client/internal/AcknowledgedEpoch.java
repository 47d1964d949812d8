package io.tidetable.client.internal;

import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds an epoch that holds everything acknowledged so far, also in a cluster that lags.
 *
 * <p>A sync does it even when no epoch runs. But it waits for all input that has arrived, acknowledged or not, and so
 * times out behind a backlog. Two more epochs are enough then. Acknowledged events are committed
 * already. An acknowledged update may have missed the epoch that is open now, but the next one applies it (R6).
 */
final class AcknowledgedEpoch {
    private AcknowledgedEpoch() {}

    /** Counts epochs beside a sync that is not answered in time, and gives whichever answer comes first. */
    static CompletableFuture<Long> within(Dispatcher dispatcher, Duration timeout) {
        Duration wait = patience(dispatcher);
        var call = new NodeCall<>(dispatcher, Reply.AtEpoch.class, id -> new Request.Sync(id, (int) wait.toMillis()));
        CompletableFuture<Long> found =
                dispatcher.submit(call.taking(wait), timeout, false).thenApply(Reply.AtEpoch::epoch);
        countLater(dispatcher, found);
        return found;
    }

    private static void countLater(Dispatcher dispatcher, CompletableFuture<Long> found) {
        var unused = found.copy()
                .orTimeout(patience(dispatcher).toNanos(), TimeUnit.NANOSECONDS)
                .whenComplete((answer, late) -> {
                    if (found.isDone()) return;
                    var unusedToo = count(dispatcher).whenComplete((epoch, failure) -> {
                        if (failure == null) found.complete(epoch);
                        else countLater(dispatcher, found);
                    });
                });
    }

    /** Blocks, and outlasts the client's timeout if two epochs take that long. */
    static long find(Tidetable client, Dispatcher dispatcher) {
        try {
            return client.session().sync();
        } catch (RefusedException e) {
            if (e.reason() != Refusal.UNAVAILABLE) throw e;
        }
        try {
            dispatcher.await(client::refresh);
            return dispatcher.await(() -> count(dispatcher));
        } catch (RefusedException e) {
            if (!Call.passes(e.reason())) throw e;
        }
        // The backlog may have ended meanwhile, and an idle cluster commits nothing.
        return client.session().sync();
    }

    /** Commits are counted one by one, since aborted epochs use up numbers too. */
    private static CompletableFuture<Long> count(Dispatcher dispatcher) {
        return NewestEpoch.pollPatiently(dispatcher)
                .thenCompose(newest -> committedAfter(dispatcher, newest))
                .thenCompose(next -> committedAfter(dispatcher, next));
    }

    private static CompletableFuture<Long> committedAfter(Dispatcher dispatcher, long epoch) {
        Duration wait = patience(dispatcher);
        var call = new NodeCall<>(
                dispatcher, Reply.AtEpoch.class, id -> new Request.AwaitEpoch(id, epoch + 1, (int) wait.toMillis()));
        return dispatcher.submit(call.taking(wait)).thenApply(Reply.AtEpoch::epoch);
    }

    private static Duration patience(Dispatcher dispatcher) {
        return Duration.ofNanos(4 * dispatcher.view().topology().intervalNanos());
    }
}
