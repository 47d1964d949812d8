package io.tidetable.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Waiting for the client's futures. */
public final class Futures {
    private Futures() {}

    /** Waits, and throws the {@link TidetableException} itself, not a wrapper. Never call it on a network thread. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            if (cause(e) instanceof TidetableException failure) throw failure.seenFromHere();
            throw cause(e) instanceof RuntimeException failure ? failure : e;
        }
    }

    /** What a future failed with, without the wrapper that chaining adds. */
    public static Throwable cause(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}
