package io.tidetable.client.internal.net;

import io.tidetable.client.RefusedException;
import io.tidetable.wire.Refusal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** The moment by which a user's call must end. All steps of the call share it. Any thread. */
public record Deadline(long nanos) {
    public static Deadline after(Duration timeout) {
        return new Deadline(System.nanoTime() + timeout.toNanos());
    }

    /** Negative once it has passed. */
    public Duration left() {
        return Duration.ofNanos(nanos - System.nanoTime());
    }

    public boolean hasPassed() {
        return nanos - System.nanoTime() <= 0;
    }

    /** The step's result, or a refusal at this deadline. The step itself goes on, so it must change no rows. */
    public <T> CompletableFuture<T> limit(CompletableFuture<T> step, Dispatcher dispatcher, String refusal) {
        if (step.isDone() || dispatcher.closed()) return step;
        CompletableFuture<T> limited = step.copy();
        Future<?> timer = dispatcher
                .loop()
                .schedule(
                        () -> limited.completeExceptionally(new RefusedException(Refusal.UNAVAILABLE, refusal)),
                        left().toNanos(),
                        TimeUnit.NANOSECONDS);
        var unused = step.whenComplete((value, failure) -> timer.cancel(false));
        return limited;
    }
}
