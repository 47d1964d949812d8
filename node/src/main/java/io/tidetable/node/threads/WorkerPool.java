package io.tidetable.node.threads;

import io.tidetable.core.port.Workers;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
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
 *
 * <p>A thread without privileges cannot raise its priority again, so a second crew at normal priority takes the work
 * while the first starves.
 */
public final class WorkerPool implements Workers {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final ProtocolThread host;
    private final int count;
    private final List<Queue<Runnable>> queues = Stream.<Queue<Runnable>>generate(ConcurrentLinkedQueue::new)
            .limit(Urgency.values().length)
            .toList();
    /** Between them the two have a permit for each waiting task. */
    private final Semaphore forYielding = new Semaphore(0);

    private final Semaphore forRelief = new Semaphore(0);
    private final Starvation starvation;
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean stopped;

    public WorkerPool(ProtocolThread host, int count, WorkerPriority priority) {
        this.host = host;
        this.count = count;
        starvation = new Starvation(System::nanoTime, priority.headroom());
        Thread.Builder yielding = Thread.ofPlatform().name("worker-", 1).daemon();
        Thread.Builder relief = Thread.ofPlatform().name("relief-", 1).daemon();
        for (int i = 0; i < count; i++) {
            threads.add(yielding.unstarted(() -> work(priority, forYielding, this::runWatched)));
            threads.add(relief.unstarted(() -> work(WorkerPriority.NORMAL, forRelief, Runnable::run)));
        }
        threads.forEach(Thread::start);
    }

    @Override
    public int count() {
        return count;
    }

    @Override
    public <T> void run(Urgency urgency, Supplier<T> work, Consumer<T> then) {
        queues.get(urgency.ordinal()).add(() -> {
            T result = work.get();
            host.execute(() -> then.accept(result));
        });
        (starvation.needsRelief() ? forRelief : forYielding).release();
    }

    @Override
    public <T> void runApart(Supplier<T> work, Consumer<T> then) {
        Thread.ofPlatform()
                .name("worker-apart")
                .daemon()
                .uncaughtExceptionHandler((_, e) -> host.fail(e))
                .start(() -> {
                    T result = work.get();
                    host.execute(() -> then.accept(result));
                });
    }

    /** Drops waiting work. The result completes when running work has ended, which user code that hangs never does. */
    public CompletableFuture<Void> stop() {
        stopped = true;
        queues.forEach(Queue::clear);
        threads.forEach(Thread::interrupt);
        forYielding.release(count);
        forRelief.release(count);
        return CompletableFuture.runAsync(this::join, Thread::startVirtualThread);
    }

    private void work(WorkerPriority priority, Semaphore permits, Consumer<Runnable> runner) {
        try {
            priority.applyToThisThread();
            while (!stopped) {
                permits.acquireUninterruptibly();
                Thread.interrupted(); // user code may have left the flag set
                Runnable task = mostUrgent();
                if (task != null) runner.accept(task);
            }
        } catch (Throwable e) {
            host.fail(e);
        } finally {
            permits.release(); // another worker may have moved the permits that were to end the rest
        }
    }

    private void runWatched(Runnable task) {
        long start = System.nanoTime();
        long processorStart = THREADS.getCurrentThreadCpuTime();
        task.run();
        starvation.record(System.nanoTime() - start, THREADS.getCurrentThreadCpuTime() - processorStart);
        if (starvation.needsRelief()) forRelief.release(forYielding.drainPermits());
    }

    /** A pass can miss: others may take what was ahead while new work arrives behind. */
    private @Nullable Runnable mostUrgent() {
        while (!stopped && !host.ending().isDone())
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
