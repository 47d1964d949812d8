package io.tidetable.engine.guard;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a fold with far more stack than a worker has. The same recursion takes several times as much stack in code that
 * has yet to be compiled, so a fold that fitted when it first ran may not fit when a new process replays it.
 */
public final class DeepStack {
    /** A worker has 1 MiB. Only the part that is used takes memory, and only until the thread ends. */
    private static final long BYTES = 256L << 20;

    private DeepStack() {}

    /** Waits for it even if interrupted, since it works on the caller's rows and buffers. */
    public static @Nullable Throwable attempt(Supplier<@Nullable Throwable> fold) {
        Thread.Builder thread = Thread.ofPlatform().name("deep-stack").daemon().stackSize(BYTES);
        return CompletableFuture.supplyAsync(fold, thread::start).join();
    }
}
