package io.tidetable.node.threads;

import io.tidetable.core.port.Workers;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An incarnation's workers. They run at a low priority, so any of them may be off its core for long: nothing here takes
 * a lock that the protocol thread would have to wait for. The protocol bounds how much work it hands over.
 */
public final class WorkerPool implements Workers {
    private final ProtocolThread host;
    private final List<Queue<Runnable>> queues = Stream.<Queue<Runnable>>generate(ConcurrentLinkedQueue::new)
            .limit(Urgency.values().length)
            .toList();
    private final Semaphore waiting = new Semaphore(0);
    private final List<Thread> threads;
    private volatile boolean stopped;

    public WorkerPool(ProtocolThread host, int count, WorkerPriority priority) {
        this.host = host;
        Thread.Builder builder = Thread.ofPlatform().name("worker-", 1).daemon();
        threads = Stream.generate(() -> builder.unstarted(() -> work(priority)))
                .limit(count)
                .toList();
        threads.forEach(Thread::start);
    }

    @Override
    public int count() {
        return threads.size();
    }

    @Override
    public <T> void run(Urgency urgency, Supplier<T> work, Consumer<T> then) {
        queues.get(urgency.ordinal()).add(() -> {
            T result = work.get();
            host.execute(() -> then.accept(result));
        });
        waiting.release();
    }

    /** Drops waiting work. The result completes when running work has ended, which user code that hangs never does. */
    public CompletableFuture<Void> stop() {
        stopped = true;
        queues.forEach(Queue::clear);
        threads.forEach(Thread::interrupt);
        waiting.release(threads.size());
        return CompletableFuture.runAsync(this::join, Thread::startVirtualThread);
    }

    private void work(WorkerPriority priority) {
        try {
            priority.applyToThisThread();
            while (!stopped) {
                waiting.acquireUninterruptibly();
                Thread.interrupted(); // user code may have left the flag set
                Runnable task = mostUrgent();
                if (task != null) task.run();
            }
        } catch (Throwable e) {
            host.fail(e);
        }
    }

    /** A pass can miss: others may take what was ahead while new work arrives behind. */
    private @Nullable Runnable mostUrgent() {
        while (!stopped)
            for (Queue<Runnable> queue : queues) {
                Runnable task = queue.poll();
                if (task != null) return task;
            }
        return null;
    }

    private void join() {
        try {
            for (Thread thread : threads) thread.join();
        } catch (InterruptedException e) {
            throw new IllegalStateException("interrupted while the workers ended", e);
        }
    }
}
