package io.tidetable.client.internal.read;

import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.client.internal.net.Call;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds an epoch that holds everything acknowledged so far, also in a cluster that lags.
 *
 * <p>A sync does it even when no epoch runs. But it waits for all input that has arrived, acknowledged or not, and so
 * takes long behind a backlog. Two more epochs are enough then. Acknowledged events are committed
 * already. An acknowledged update may have missed the epoch that is open now, but the next one applies it (R6).
 *
 * <p>So it does both, and takes the first answer. The timeout is for the nodes to answer. Once all have, the cluster is only
 * slow. Unless the caller has set a deadline of its own, each of the two commits then gets a time of its own.
 */
public final class AcknowledgedEpoch {
    /** Unless the caller has set a deadline of its own, a commit may take this many of the client's timeouts. */
    private static final int TIMEOUTS_PER_COMMIT = 6;

    private final Dispatcher dispatcher;
    /** Null if the deadline holds for all steps together. */
    private final @Nullable Duration perCommit;

    private final boolean newestSuffices;
    private final Duration patience;
    private final CompletableFuture<Long> found = new CompletableFuture<>();
    private volatile long deadlineNanos;

    /** How far any count has got: 0 at first, 1 once every node has told its epoch, and 2 after the first commit. */
    private volatile int steps;

    private AcknowledgedEpoch(Dispatcher dispatcher, @Nullable Duration own, boolean newestSuffices) {
        this.dispatcher = dispatcher;
        this.newestSuffices = newestSuffices;
        Duration timeout = own != null ? own : dispatcher.options().timeout();
        perCommit = own != null ? null : timeout.multipliedBy(TIMEOUTS_PER_COMMIT);
        patience = Duration.ofNanos(4 * dispatcher.view().topology().intervalNanos());
        deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    /** @param own the caller's own timeout, if it has set one */
    public static CompletableFuture<Long> find(Dispatcher dispatcher, @Nullable Duration own) {
        return new AcknowledgedEpoch(dispatcher, own, false).start();
    }

    /** For a caller that needs only the {@link NewestEpoch}, and so no commit if every node answers. */
    public static CompletableFuture<Long> orNewest(Dispatcher dispatcher, @Nullable Duration own) {
        return new AcknowledgedEpoch(dispatcher, own, true).start();
    }

    private CompletableFuture<Long> start() {
        sync();
        countLater();
        return found;
    }

    /** It goes on beside the count, since a backlog may end, and an idle cluster commits nothing. */
    private void sync() {
        var unused = ask(id -> new Request.Sync(id, (int) patience.toMillis())).whenComplete((epoch, failure) -> {
            if (failure == null) found.complete(epoch);
            else if (!passes(failure)) found.completeExceptionally(failure);
            else if (hasTime() && !found.isDone()) sync();
            else found.completeExceptionally(steps > 0 ? tooSlow() : failure);
        });
    }

    private void countLater() {
        var unused = found.copy()
                .orTimeout(patience.toNanos(), TimeUnit.NANOSECONDS)
                .whenComplete((answer, late) -> {
                    if (!found.isDone()) count();
                });
    }

    /** Commits are counted one by one, since aborted epochs use up numbers too. */
    private void count() {
        var unused = NewestEpoch.pollPatiently(dispatcher)
                .thenCompose(newest -> newestSuffices
                        ? CompletableFuture.completedFuture(newest)
                        : committedAfter(newest, 1).thenCompose(next -> committedAfter(next, 2)))
                .whenComplete((epoch, failure) -> {
                    if (failure == null) found.complete(epoch);
                    else countLater();
                });
    }

    private CompletableFuture<Long> committedAfter(long epoch, int step) {
        if (step > steps) {
            if (perCommit != null) deadlineNanos = System.nanoTime() + perCommit.toNanos();
            steps = step;
        }
        return ask(id -> new Request.AwaitEpoch(id, epoch + 1, (int) patience.toMillis()));
    }

    private CompletableFuture<Long> ask(LongFunction<Request> request) {
        var call = new NodeCall<>(dispatcher, Reply.AtEpoch.class, request) {
            @Override
            public boolean retries(Refusal reason) {
                return !found.isDone() && super.retries(reason);
            }
        };
        return dispatcher
                .submit(call.taking(patience), Duration.ofNanos(deadlineNanos - System.nanoTime()), false)
                .thenApply(Reply.AtEpoch::epoch);
    }

    /** A call ends a little before its deadline, rather than make a try that has no chance. */
    private boolean hasTime() {
        return deadlineNanos - System.nanoTime() > Call.GRACE_NANOS && !dispatcher.closed();
    }

    private static boolean passes(Throwable failure) {
        return Futures.cause(failure) instanceof RefusedException refused && refused.reason() == Refusal.UNAVAILABLE;
    }

    private static RefusedException tooSlow() {
        return new RefusedException(
                Refusal.UNAVAILABLE,
                "the nodes answer, but the next epoch has not committed in time; see the status, or allow more time");
    }
}
