package io.tidetable.node.threads;

import io.tidetable.core.spi.engine.Workers;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An incarnation's workers. They run at a low priority, so any of them may be off its core for long: nothing here takes
 * a lock that the protocol thread would have to wait for. The protocol bounds how much work it hands over.
 *
 * <p>While they keep up, only a few of them work. Some cores then stay free of workers, and Linux moves one there when a
 * busy thread takes its own; with every core taken it can wait for 100 ms, and hold up the epoch or a pause of the JVM.
 * The spare ones join when work has waited long. They yield as the others do, or they would starve the workers of other nodes on the machine.
 *
 * <p>A thread without privileges cannot raise its priority again, so there is a tier for each priority from the chosen one
 * up, and each takes the work while those below it starve. The idle class is for calm times, and gets no recovery.
 * Nor does it get a round's longest task: Linux wakes other threads on an idle worker's core as readily as on an empty one.
 */
public final class WorkerPool implements Workers {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long WATCH_NANOS = PATIENCE_NANOS / 10;

    private static final int SCAN_TURNS_PER_GAP = 4;

    private record Task(Runnable work, long queuedNanos) {}

    /** Between them the tiers have a permit for each waiting task. */
    private record Tier(WorkerPriority priority, Semaphore permits, Semaphore forSpares, Starvation starvation) {}

    private final ProtocolThread host;
    private final int count;
    private final List<Queue<Task>> queues = Stream.<Queue<Task>>generate(ConcurrentLinkedQueue::new)
            .limit(Urgency.values().length)
            .toList();
    private final List<Tier> tiers = new ArrayList<>();
    private final Queue<Runnable> longest = new ConcurrentLinkedQueue<>();
    private final Semaphore forLongest = new Semaphore(0);
    private final AtomicBoolean watching = new AtomicBoolean();
    private final AtomicInteger scanTurns = new AtomicInteger();
    private final int spares;
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean mayYield = true;
    private volatile boolean stopped;

    /** @param steady how many of them work while they keep up */
    public WorkerPool(ProtocolThread host, int count, int steady, WorkerPriority priority) {
        this(host, count, steady, priority, WorkerPriority::headroom);
    }

    WorkerPool(
            ProtocolThread host,
            int count,
            int steady,
            WorkerPriority priority,
            Function<WorkerPriority, DoubleSupplier> headroom) {
        this.host = host;
        this.count = count;
        spares = Math.max(0, count - steady);
        for (WorkerPriority level : List.of(WorkerPriority.values())
                .subList(0, priority.ordinal() + 1)
                .reversed()) {
            Tier tier = new Tier(
                    level,
                    new Semaphore(0),
                    new Semaphore(0),
                    new Starvation(System::nanoTime, level, headroom.apply(level)));
            boolean first = tiers.isEmpty();
            tiers.add(tier);
            // A node that starts is about to compile and to load.
            if (level == WorkerPriority.IDLE) tier.starvation.relieve();
            Thread.Builder builder = Thread.ofPlatform()
                    .name(first ? "worker-" : "relief-", threads.size() + 1)
                    .daemon();
            for (int i = 0; i < count; i++) {
                Runnable turn = i >= steady ? () -> awaitAsSpare(tier) : tier.permits::acquireUninterruptibly;
                threads.add(builder.unstarted(() -> work(tier, level, turn, this::mostUrgent)));
            }
            if (level == WorkerPriority.IDLE)
                threads.add(builder.unstarted(
                        () -> work(tier, WorkerPriority.LOW, forLongest::acquireUninterruptibly, longest::poll)));
        }
        threads.forEach(Thread::start);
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
        queues.get(urgency.ordinal()).add(new Task(reporting(work, then), System.nanoTime()));
        if (urgency == Urgency.RECOVERY) {
            tiers.forEach(tier -> tier.starvation.relieve());
            if (tiers.size() == 1) callSpares();
        } else if (urgency == Urgency.BARRIER && queues.get(urgency.ordinal()).size() > count) {
            // An epoch's round is one task for each worker, so more than that is a takeover.
            hurry();
        }
        Tier tier = onDuty();
        tier.permits.release();
        if (!mayYield || tiers.getFirst().starvation.needsAllWorkers()) callSpares(tier);
        watchLater();
    }

    @Override
    public void hurry() {
        if (tiers.getFirst().priority == WorkerPriority.IDLE)
            tiers.getFirst().starvation.relieve();
        else callSpares();
    }

    @Override
    public <T> void runLongest(Supplier<T> work, Consumer<T> then) {
        if (onDuty().priority == WorkerPriority.IDLE) {
            longest.add(reporting(work, then));
            forLongest.release();
        } else {
            run(Urgency.BARRIER, work, then);
        }
    }

    /** The lowest tier that needs no relief. It takes over what waits for those below it. */
    private Tier onDuty() {
        int level = mayYield ? 0 : tiers.size() - 1;
        while (level < tiers.size() - 1 && tiers.get(level).starvation.needsRelief()) level++;
        Tier tier = tiers.get(level);
        for (Tier below : tiers.subList(0, level)) tier.permits.release(below.permits.drainPermits());
        if (stopped) wakeAll();
        return tier;
    }

    private void wakeAll() {
        for (Tier tier : tiers) {
            tier.permits.release(count);
            tier.forSpares.release(count);
        }
        forLongest.release();
    }

    private void watchLater() {
        if (spares > 0 && watching.compareAndSet(false, true)) host.after(WATCH_NANOS, this::watch);
    }

    private void watch() {
        watching.set(false);
        for (Queue<Task> queue : queues) {
            Task oldest = queue.peek();
            if (oldest == null) continue;
            if (System.nanoTime() - oldest.queuedNanos > PATIENCE_NANOS) callSpares();
            watchLater();
        }
    }

    /** Of every tier, since one that is off duty may still have permits for what waits. */
    private void callSpares() {
        tiers.forEach(this::callSpares);
    }

    private void callSpares(Tier tier) {
        tier.forSpares.release(Math.max(0, spares - tier.forSpares.availablePermits()));
    }

    /** A spare goes on for as long as it finds work waiting. */
    private void awaitAsSpare(Tier tier) {
        while (!stopped && !tier.permits.tryAcquire()) tier.forSpares.acquireUninterruptibly();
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

    /** Drops waiting work. The result completes when running work has ended, which user code that hangs never does. */
    public CompletableFuture<Void> stop() {
        stopped = true;
        queues.forEach(Queue::clear);
        longest.clear();
        threads.forEach(Thread::interrupt);
        wakeAll();
        return CompletableFuture.runAsync(this::join, Thread::startVirtualThread);
    }

    private void work(Tier tier, WorkerPriority priority, Runnable awaitTurn, Supplier<@Nullable Runnable> next) {
        try {
            priority.applyToThisThread();
            while (!stopped) {
                awaitTurn.run();
                Thread.interrupted(); // user code may have left the flag set
                Runnable task = next.get();
                if (task != null) runWatched(tier, task);
            }
        } catch (Throwable e) {
            host.fail(e);
        }
    }

    private void runWatched(Tier tier, Runnable task) {
        long start = System.nanoTime();
        long processorStart = THREADS.getCurrentThreadCpuTime();
        task.run();
        host.gathering().countBatchWork(System.nanoTime() - start);
        tier.starvation.record(System.nanoTime() - start, THREADS.getCurrentThreadCpuTime() - processorStart);
        onDuty();
    }

    /** A pass can miss: others may take what was ahead while new work arrives behind. */
    private @Nullable Runnable mostUrgent() {
        while (!stopped && !host.ending().isDone())
            for (int urgency = 0; urgency < queues.size(); urgency++) {
                Task task = urgency == Urgency.SCAN.ordinal()
                        ? nextScan()
                        : queues.get(urgency).poll();
                if (task != null) return task.work;
            }
        return null;
    }

    /** Callers decide how many pages wait, so now and then this gives none, and checkpoints and standbys have a turn. */
    private @Nullable Task nextScan() {
        Queue<Task> scans = queues.get(Urgency.SCAN.ordinal());
        if (scans.isEmpty() || scanTurns.incrementAndGet() % SCAN_TURNS_PER_GAP != 0) return scans.poll();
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
