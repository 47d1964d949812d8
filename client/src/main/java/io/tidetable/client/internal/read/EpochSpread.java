package io.tidetable.client.internal.read;

import io.tidetable.client.internal.net.Call;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds out when an epoch is revealed (R16). Nodes hear of a commit a few milliseconds apart, so a reader that is
 * shown the epoch sooner, and keeps no token, can get an older one from its next read. The controller tells every node which
 * epoch has spread and when it is revealed, so one node is asked. Any thread.
 */
public final class EpochSpread {
    /** An epoch is waited for this long, or {@link Limits#READ_LEASE_MILLIS} if that is more. Each owner then has it, or holds no read lease. */
    private static final int PATIENCE_INTERVALS = 2;

    private static final long RETRY_MILLIS = 20;
    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    private final Dispatcher dispatcher;
    private final boolean pooled;
    private final NavigableMap<Long, CompletableFuture<Void>> awaited = new TreeMap<>();
    private volatile long revealed;
    private volatile long wanted;

    /** The newest epoch for which it is known when it is revealed. */
    private long announced;

    private boolean asking;

    /** @param pooled as in {@link Request.AwaitEpoch} */
    EpochSpread(Dispatcher dispatcher, boolean pooled) {
        this.pooled = pooled;
        this.dispatcher = dispatcher;
    }

    /** Fails only once the client is closed, since it then learns of no further epoch. */
    public CompletableFuture<Void> await(long epoch) {
        return epoch <= revealed && epoch <= wanted ? DONE : startWaiting(epoch);
    }

    private synchronized CompletableFuture<Void> startWaiting(long epoch) {
        if (epoch > revealed && dispatcher.closed()) return CompletableFuture.failedFuture(dispatcher.closedRefusal());
        wanted = Math.max(wanted, epoch);
        CompletableFuture<Void> everywhere = epoch <= revealed
                ? DONE
                : awaited.computeIfAbsent(epoch, first -> {
                    revealIn(epoch, patience().toNanos());
                    return new CompletableFuture<>();
                });
        ask();
        return everywhere;
    }

    /** It also asks one epoch ahead, so that the answer is here before the first reads of that epoch. */
    private synchronized void ask() {
        if (asking || announced > wanted) return;
        asking = true;
        var unused = dispatcher
                .submit(
                        new Question(Objects.requireNonNullElse(awaited.higherKey(announced), announced + 1)),
                        patience().plusNanos(Call.GRACE_NANOS),
                        false)
                .whenComplete((answer, failure) -> onAnswer(answer));
    }

    private void onAnswer(Reply.@Nullable AtEpoch answer) {
        boolean anyAwaited;
        synchronized (this) {
            asking = false;
            anyAwaited = !awaited.isEmpty();
            if (answer != null) announced = Math.max(announced, answer.epoch());
        }
        if (answer != null) {
            revealIn(answer.epoch(), answer.revealedInNanos());
            ask();
        } else if (dispatcher.closed()) failAwaited();
        else if (anyAwaited) {
            var unused = dispatcher.loop().schedule(this::ask, RETRY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void revealIn(long epoch, long nanos) {
        if (nanos == 0) reveal(epoch);
        else {
            var unused = dispatcher.loop().schedule(() -> reveal(epoch), nanos, TimeUnit.NANOSECONDS);
        }
    }

    private void reveal(long epoch) {
        List<CompletableFuture<Void>> due;
        synchronized (this) {
            revealed = Math.max(revealed, epoch);
            announced = Math.max(announced, epoch);
            due = List.copyOf(awaited.headMap(revealed, true).values());
            awaited.headMap(revealed, true).clear();
        }
        due.forEach(waiting -> waiting.complete(null));
    }

    private void failAwaited() {
        List<CompletableFuture<Void>> failed;
        synchronized (this) {
            failed = List.copyOf(awaited.values());
            awaited.clear();
        }
        failed.forEach(waiting -> waiting.completeExceptionally(dispatcher.closedRefusal()));
    }

    private Duration patience() {
        long intervals = PATIENCE_INTERVALS * dispatcher.view().topology().intervalNanos();
        return Duration.ofNanos(Math.max(intervals, TimeUnit.MILLISECONDS.toNanos(Limits.READ_LEASE_MILLIS)));
    }

    /** A node that is paused or cut off hears of no epoch. So once a reader has waited for a moment, another node is asked. */
    private final class Question extends NodeCall<Reply.AtEpoch> {
        private final long epoch;
        private long idleNanos;

        Question(long epoch) {
            super(
                    EpochSpread.this.dispatcher,
                    Reply.AtEpoch.class,
                    id -> new Request.AwaitEpoch(id, epoch, (int) patience().toMillis(), pooled));
            this.epoch = epoch;
        }

        @Override
        public String route(long now) {
            idleNanos = 0;
            return super.route(now);
        }

        @Override
        public boolean late(long waitedNanos) {
            synchronized (EpochSpread.this) {
                if (wanted < epoch) idleNanos = waitedNanos;
            }
            return waitedNanos - idleNanos > GRACE_NANOS;
        }
    }
}
