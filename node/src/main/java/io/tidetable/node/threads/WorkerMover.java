package io.tidetable.node.threads;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Moves a worker to another core when the worker has a task and has not run for 2 ms.
 *
 * <p>Linux balances cores by their threads' weights, and a thread of the idle class weighs almost nothing. Such a thread can wait
 * for 100 ms behind a compiler or the collector while another core idles, and the whole cluster's round waits with it. The other
 * core is chosen at random: a worker that gets no time there is moved again. See journal/stranded-workers.md.
 */
final class WorkerMover {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long UNSEEN = -1;

    private static final class Worker {
        final LongSupplier processorNanos;
        final BooleanSupplier hasWork;
        final Runnable move;
        long seenNanos = UNSEEN;

        Worker(LongSupplier processorNanos, BooleanSupplier hasWork, Runnable move) {
            this.processorNanos = processorNanos;
            this.hasWork = hasWork;
            this.move = move;
        }
    }

    private final List<Worker> workers = new CopyOnWriteArrayList<>();
    private final Thread thread = Thread.ofPlatform().name("mover").daemon().unstarted(this::watch);
    private volatile boolean resting;

    /** The caller starts the thread, and interrupts it in the end. */
    Thread thread() {
        return thread;
    }

    void addThisThread(BooleanSupplier hasWork) {
        if (!Scheduler.IS_LINUX) return;
        long javaId = Thread.currentThread().threadId();
        int systemId = Scheduler.idOfThisThread();
        add(() -> THREADS.getThreadCpuTime(javaId), hasWork, () -> Affinity.moveAtRandom(systemId));
    }

    void add(LongSupplier processorNanos, BooleanSupplier hasWork, Runnable move) {
        workers.add(new Worker(processorNanos, hasWork, move));
    }

    /** Call after a worker has been given work. */
    void wake() {
        if (resting) LockSupport.unpark(thread);
    }

    /** Moves the workers that have had work since the last call, and have not run. */
    void moveStranded() {
        for (Worker worker : workers) {
            long before = worker.seenNanos;
            worker.seenNanos = worker.hasWork.getAsBoolean() ? worker.processorNanos.getAsLong() : UNSEEN;
            if (before != UNSEEN && worker.seenNanos == before) worker.move.run();
        }
    }

    private void watch() {
        while (!thread.isInterrupted()) {
            moveStranded();
            LockSupport.parkNanos(PERIOD_NANOS);
            resting = true;
            if (!anyHasWork()) LockSupport.park();
            resting = false;
        }
    }

    private boolean anyHasWork() {
        for (Worker worker : workers) if (worker.hasWork.getAsBoolean()) return true;
        return false;
    }
}
