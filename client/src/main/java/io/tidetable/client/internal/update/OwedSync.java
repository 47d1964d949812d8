package io.tidetable.client.internal.update;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Whether a session must sync in one job before it reads there. A sync settles only the debts from before its start. Any thread. */
final class OwedSync {
    private record Attempt(long settles, CompletableFuture<Void> done) {}

    private volatile long incurred;
    private volatile long settled;
    private @Nullable Attempt last;

    synchronized void incur() {
        incurred++;
    }

    boolean isOwed() {
        return settled < incurred;
    }

    /** Starts the sync, and settles the debts if it succeeds. */
    CompletableFuture<Long> settleBy(Supplier<CompletableFuture<Long>> sync) {
        long debts = incurred;
        return sync.get().thenApply(epoch -> {
            synchronized (this) {
                settled = Math.max(settled, debts);
            }
            return epoch;
        });
    }

    /** As {@link #settleBy}, but the reads that wait at one time share one sync. */
    CompletableFuture<Void> settleTogether(Supplier<CompletableFuture<Long>> sync) {
        Attempt attempt;
        synchronized (this) {
            if (last != null && last.settles == incurred && !last.done.isCompletedExceptionally()) return last.done;
            attempt = new Attempt(incurred, new CompletableFuture<>());
            last = attempt;
        }
        var unused = settleBy(sync).whenComplete((epoch, failure) -> {
            if (failure == null) attempt.done.complete(null);
            else attempt.done.completeExceptionally(failure);
        });
        return attempt.done;
    }
}
