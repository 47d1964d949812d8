package io.tidetable.bench.drive;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking tasks side by side. */
public final class Threads {
    private Threads() {}

    /** Gives the results in the order in which they came. The first failure is thrown, and interrupts the rest. */
    public static <T> List<T> all(List<? extends Callable<T>> tasks) throws InterruptedException {
        ExecutorService threads = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().daemon().name("bench-", 0).factory());
        try {
            CompletionService<T> finished = new ExecutorCompletionService<>(threads);
            List<Future<T>> started = tasks.stream().map(finished::submit).toList();
            List<T> results = new ArrayList<>();
            while (results.size() < started.size()) results.add(finished.take().get());
            return results;
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : new CompletionException(e.getCause());
        } finally {
            threads.shutdownNow();
        }
    }
}
