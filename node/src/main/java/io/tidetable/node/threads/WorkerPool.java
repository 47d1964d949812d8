package io.tidetable.node.threads;

import io.tidetable.core.spi.engine.Workers;
import io.tidetable.engine.memory.ThreadBuffers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An incarnation's workers. They run at a low priority, so any of them may be off its core for long: nothing here takes
 * a lock that the protocol thread would have to wait for. The protocol bounds how much work it hands over.
 *
 * <p>A thread without privileges cannot raise its priority again. So a relief crew of normal priority takes the work during a
 * recovery, and while {@link Yielding} does not pay. A starved worker makes epochs late, and each pause of the JVM lasts
 * until that worker has had its turn.
 */
public final class WorkerPool implements Workers {

    /** For how long after a sign of recovery the workers do not yield. */
    private static final Duration HURRY = Duration.ofSeconds(1);

    /** A recovery takes branches that have never run. For about this long afterwards, the compiler would starve yielding workers. */
    private static final Duration RECOMPILING = Duration.ofSeconds(6);

    /** One spills rows, and the others read cold rows for clients. */
    private static final int DISK_THREADS = 8;

    private final ProtocolThread host;
    private final int count;
    private final CoreSharing cores;
    private final List<Queue<Runnable>> queues = Stream.<Queue<Runnable>>generate(ConcurrentLinkedQueue::new)
            .limit(Urgency.values().length)
            .toList();
    /** Between them the two crews have a permit for each waiting task. */
    private final Semaphore forWorkers = new Semaphore(0);

    private final Semaphore forRelief;
    private final Queue<Runnable> longest = new ConcurrentLinkedQueue<>();
    private final Semaphore forLongest = new Semaphore(0);
    private final Queue<Runnable> brief = new ConcurrentLinkedQueue<>();
    private final Semaphore forBrief = new Semaphore(0);
    private final BackgroundWork background;
    private final Queue<Runnable> onDisk = new ConcurrentLinkedQueue<>();
    private final Semaphore forDisk = new Semaphore(0);
    private final WorkerMover mover = new WorkerMover();
    private final CoreWaits coreWaits = new CoreWaits();
    private final ThreadBuffers buffers = new ThreadBuffers();
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean mayYield = true;
    private volatile long hurryEndNanos = System.nanoTime() - RECOMPILING.toNanos();
    private volatile boolean stopped;

    public WorkerPool(ProtocolThread host, int count, WorkerPriority priority, CoreSharing cores) {
        this.cores = cores;
        this.host = host;
        this.count = count;
        background = new BackgroundWork(new ForBackground(), count);
        forRelief = priority == WorkerPriority.NORMAL ? forWorkers : new Semaphore(0);
        hire("worker-", count, priority, forWorkers, this::mostUrgent);
        if (priority != WorkerPriority.NORMAL)
            hire("relief-", count, WorkerPriority.NORMAL, forRelief, this::mostUrgent);
        hire("hot-key-", 1, WorkerPriority.NORMAL, forLongest, longest::poll);
        hire("query-", 1, WorkerPriority.NORMAL, forBrief, brief::poll);
        hire("spill-", DISK_THREADS, WorkerPriority.NORMAL, forDisk, onDisk::poll);
        threads.add(mover.thread());
        threads.forEach(Thread::start);
    }

    private void hire(
            String name, int size, WorkerPriority priority, Semaphore permits, Supplier<@Nullable Runnable> next) {
        Runnable life = () -> work(priority, permits, next);
        for (int i = 0; i < size; i++) {
            Thread thread =
                    priority == WorkerPriority.IDLE ? new IdleWorker(life, cores::onRequestCore) : new Thread(life);
            thread.setName(name + (threads.size() + 1));
            thread.setDaemon(true);
            threads.add(thread);
        }
    }

    @Override
    public long waitedForCoresNanos() {
        return coreWaits.sumNanos();
    }

    @Override
    public void mayYield(boolean may) {
        mayYield = may;
    }

    @Override
    public int count() {
        return count;
    }

    @Override
    public <T> void run(Urgency urgency, Supplier<T> work, Consumer<T> then) {
        if (urgency == Urgency.BACKGROUND) host.execute(() -> background.add(timed(work, then)));
        else enqueue(urgency, reporting(work, then));
    }

    private <T> Runnable timed(Supplier<T> work, Consumer<T> then) {
        return () -> {
            long start = System.nanoTime();
            T result = work.get();
            long tookNanos = System.nanoTime() - start;
            host.execute(() -> {
                background.ended(tookNanos);
                then.accept(result);
            });
        };
    }

    /** An epoch may wait for a standby's load that has just become an owner's, so nothing is held during a recovery. */
    @Override
    public void holdBackground(long nanos) {
        background.holdFor(isHurried() ? 0 : nanos);
    }

    @Override
    public boolean haveTimeToSpare() {
        return !background.isHeld() && queues.stream().allMatch(Queue::isEmpty);
    }

    /** Whether a recovery is under way. Any thread. */
    public boolean isHurried() {
        return System.nanoTime() - hurryEndNanos < 0;
    }

    private void enqueue(Urgency urgency, Runnable task) {
        queues.get(urgency.ordinal()).add(host.trace().counted(urgency, task));
        if (urgency == Urgency.RECOVERY) hurry();
        Semaphore crew = onDuty();
        crew.release();
        if (crew.equals(forWorkers)) mover.wake();
    }

    @Override
    public void hurry() {
        hurryEndNanos = System.nanoTime() + HURRY.toNanos();
    }

    @Override
    public <T> void runLongest(Supplier<T> work, Consumer<T> then) {
        longest.add(host.trace().counted(Urgency.BARRIER, reporting(work, then)));
        forLongest.release();
    }

    @Override
    public <T> void runBrief(Supplier<T> work, Consumer<T> then) {
        brief.add(reporting(work, then));
        forBrief.release();
    }

    @Override
    public void runOnDisk(Runnable work) {
        onDisk.add(work);
        forDisk.release();
    }

    /** The permits of the crew that works now. The relief crew takes over what waits for the other. */
    private Semaphore onDuty() {
        boolean recovered = System.nanoTime() - hurryEndNanos >= RECOMPILING.toNanos();
        if (mayYield && cores.yieldingPays() && recovered) return forWorkers;
        forRelief.release(forWorkers.drainPermits());
        if (stopped) wakeAll();
        return forRelief;
    }

    private void wakeAll() {
        forWorkers.release(count);
        forRelief.release(count);
        forDisk.release(DISK_THREADS);
        forBrief.release();
        forLongest.release();
    }

    @Override
    public <T> void runApart(Supplier<T> work, Consumer<T> then) {
        Thread.ofPlatform()
                .name("worker-apart")
                .daemon()
                .uncaughtExceptionHandler((_, e) -> host.fail(e))
                .start(reporting(work, then));
    }

    private <T> Runnable reporting(Supplier<T> work, Consumer<T> then) {
        return () -> {
            T result = work.get();
            host.execute(() -> then.accept(result));
        };
    }

    /** The buffers that tasks borrow. */
    public ThreadBuffers buffers() {
        return buffers;
    }

    /** Drops waiting work. The result completes when running work has ended, which user code that hangs never does. */
    public CompletableFuture<Void> stop() {
        stopped = true;
        queues.forEach(Queue::clear);
        longest.clear();
        threads.forEach(Thread::interrupt);
        wakeAll();
        return CompletableFuture.runAsync(this::join, Thread::startVirtualThread);
    }

    private void work(WorkerPriority priority, Semaphore permits, Supplier<@Nullable Runnable> next) {
        AtomicBoolean busy = new AtomicBoolean();
        BooleanSupplier hasWork = () -> !permits.equals(forDisk) && (permits.availablePermits() > 0 || busy.get());
        try (CoreWaits.Meter waits = coreWaits.new Meter(hasWork)) {
            priority.applyToThisThread();
            if (priority == WorkerPriority.IDLE) mover.addThisThread(hasWork);
            while (!stopped) {
                busy.set(false);
                permits.acquireUninterruptibly();
                busy.set(true);
                Thread.interrupted(); // user code may have left the flag set
                Runnable task = next.get();
                if (task == null) continue;
                // Waiting for the disk is no batch work.
                if (permits.equals(forDisk)) buffers.lendTo(task);
                else runWatched(task);
                if (!permits.equals(forDisk)) waits.look();
            }
        } catch (Throwable e) {
            host.fail(e);
        }
    }

    private void runWatched(Runnable task) {
        long start = System.nanoTime();
        buffers.lendTo(task);
        host.gathering().countBatchWork(System.nanoTime() - start);
        onDuty();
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

    private final class ForBackground implements BackgroundWork.Pool {
        @Override
        public long nanos() {
            return host.nanos();
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            host.after(delayNanos, task);
        }

        @Override
        public void enqueue(Runnable slice) {
            WorkerPool.this.enqueue(Urgency.BACKGROUND, slice);
        }

        @Override
        public void promote() {
            Runnable slice = queues.get(Urgency.BACKGROUND.ordinal()).poll();
            if (slice != null) queues.get(Urgency.INPUT.ordinal()).add(slice);
        }
    }

    private void join() {
        try {
            for (Thread thread : threads) thread.join();
        } catch (InterruptedException e) {
            throw new IllegalStateException("interrupted while the workers ended", e);
        }
    }
}
