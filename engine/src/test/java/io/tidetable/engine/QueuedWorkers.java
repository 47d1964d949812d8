package io.tidetable.engine;

import io.tidetable.core.spi.engine.Workers;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs work on an executor, and the callbacks on the test's thread when it asks. */
final class QueuedWorkers implements Workers {
    private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    private final Executor executor;
    private final int count;
    private int pending;
    int longestTasks;

    QueuedWorkers(int count, Executor executor) {
        this.count = count;
        this.executor = executor;
    }

    @Override
    public int count() {
        return count;
    }

    @Override
    public <T> void run(Urgency urgency, Supplier<T> work, Consumer<T> then) {
        pending++;
        executor.execute(() -> {
            try {
                T result = work.get();
                callbacks.add(() -> then.accept(result));
            } catch (RuntimeException | Error e) {
                callbacks.add(() -> {
                    throw e;
                });
            }
        });
    }

    @Override
    public <T> void runLongest(Supplier<T> work, Consumer<T> then) {
        longestTasks++;
        run(Urgency.BARRIER, work, then);
    }

    void finish() {
        try {
            for (; pending > 0; pending--) callbacks.take().run();
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
