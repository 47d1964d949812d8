package io.tidetable.tools.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs blocking work on several threads. */
public final class Parallel {
    public interface Work<T> {
        void on(T item) throws IOException;
    }

    private Parallel() {}

    /** The first failure interrupts the other work, and is thrown once that work has ended. */
    public static <T> void forEach(List<T> items, int threads, Work<T> work) throws IOException {
        try (ExecutorService pool = Executors.newFixedThreadPool(
                Math.max(1, threads), Thread.ofVirtual().factory())) {
            var ends = new ExecutorCompletionService<T>(pool);
            for (T item : items) {
                var _ = ends.submit(() -> {
                    work.on(item);
                    return item;
                });
            }
            try {
                for (int left = items.size(); left > 0; left--) ends.take().get();
            } finally {
                pool.shutdownNow();
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException cause) throw cause;
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
