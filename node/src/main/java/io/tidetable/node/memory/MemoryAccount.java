package io.tidetable.node.memory;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidetable.engine.OffHeapEngine;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.ThreadBuffers;
import io.tidetable.net.transport.SparseLog;
import io.tidetable.node.threads.MemoryGauge;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Holds this process's memory against its limits, several times an epoch, and exports the result. */
public final class MemoryAccount implements MemoryGauge, AutoCloseable {
    private static final SparseLog LOG = new SparseLog(MemoryAccount.class);
    private static final Duration PERIOD = Duration.ofMillis(100);
    private static final Duration GIVE_BACK_PERIOD = Duration.ofSeconds(5);

    /** The pressure from which a node is short of memory, and spills rows. Below it, unused memory harms nothing. */
    private static final double SHORT_FROM = 0.8;

    /** From this pressure on, freed memory is given back to the system. Otherwise the room of expired keys would keep new ones waiting. */
    private static final double TRIM_FROM = 0.7;

    private static final long HEAP_BYTES_PER_PARTITION = 512 << 10;

    private volatile MemoryLimits limits;
    private final HeapPages pages = new HeapPages();
    private final JvmMemory jvm = new JvmMemory();
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(
            3, Thread.ofPlatform().name("memory-", 1).daemon().factory());
    private volatile Optional<OffHeapEngine> engine = Optional.empty();
    private volatile ThreadBuffers workersBuffers = new ThreadBuffers();
    private volatile long reservedBytes;
    private volatile MemoryLimits.Use use = jvm.use(0, 0);

    /** The fingerprints of idempotency keys, which must never stop input. */
    private volatile long usedKeyBytes;

    public MemoryAccount(MemoryLimits limits, MeterRegistry meters) {
        this.limits = limits;
        Memory.returnFreedBlocks();
        jvm.aimHeapAt(limits.plan().usualHeapBytes(use.mostHeap()));
        every(PERIOD, this::measure);
        every(PERIOD, pages::follow);
        every(GIVE_BACK_PERIOD, this::giveBack);
        gauge(meters, "pressure.ratio", "How full memory is; input is pushed back on at 1", this::pressure);
        gauge(meters, "limit.bytes", "The limit for the whole process", () -> this.limits.processBytes());
        gauge(meters, "counted.bytes", "What counts against that limit", () -> this.limits.countedBytes(use));
        gauge(meters, "keys.bytes", "The fingerprints of idempotency keys", () -> usedKeyBytes);
        gauge(
                meters,
                "answers.bytes",
                "The answers of idempotency keys",
                () -> engine.map(current -> current.answerMemory().usedBytes()).orElse(0L));
        gauge(meters, "live.heap.bytes", "The heap that outlasts collections", () -> use.liveHeap());
    }

    /**
     * Has the heap take its usual size now, since growing it under a load takes a core for many seconds. The partitions tell how
     * much load the cluster was made for, so a small cluster stays small.
     */
    public void prepareHeap(int partitions, BooleanSupplier coresAreNeeded) {
        timer.execute(() -> jvm.growHeapTo(partitions * HEAP_BYTES_PER_PARTITION, pages::follow, coresAreNeeded));
    }

    /** Sets this process's share of the node's memory, which changes as named jobs come and go. Any thread. */
    public void limitTo(long processBytes) {
        long bytes = Math.max(MemoryLimits.MIN_PROCESS_BYTES, processBytes);
        if (bytes == limits.processBytes()) return;
        limits = new MemoryLimits(bytes, limits.rowBytes());
        jvm.aimHeapAt(limits.plan().usualHeapBytes(use.mostHeap()));
    }

    /** The least limit under which this process would keep its standbys and take input, once it had spilled what it can. Any thread. */
    public long neededBytes() {
        long spillableBytes = engine.map(OffHeapEngine::spillableBytes).orElse(0L);
        return MemoryLimits.leastFor(
                use.withRows(reservedBytes - spillableBytes).without(usedKeyBytes), SHORT_FROM);
    }

    /** The rows of earlier incarnations count as any other memory does, until they are freed. */
    @Override
    public void follow(OffHeapEngine current, ThreadBuffers ofWorkers) {
        workersBuffers = ofWorkers;
        engine = Optional.of(current);
        reservedBytes = 0;
    }

    /** Any thread. */
    public double pressure() {
        return pressureWith(0);
    }

    /** What it would be with so many more bytes of rows. Any thread. */
    @Override
    public double pressureWith(long rowBytes) {
        return limits.pressure(useNow().withRows(rowBytes + reservedBytes).without(usedKeyBytes));
    }

    @Override
    public void reserve(long bytes) {
        reservedBytes = bytes;
    }

    @Override
    public boolean heapExhausted() {
        return MemoryLimits.heapExhausted(use);
    }

    @Override
    public long leftBytes() {
        return limits.leftBytes(useNow());
    }

    @Override
    public long surplusRowBytes() {
        return limits.rowBytesAbove(useNow().withRows(reservedBytes).without(usedKeyBytes), SHORT_FROM);
    }

    /** A load adds a gigabyte a second, and spilling frees half as much, so the rows are counted as they are now. */
    private MemoryLimits.Use useNow() {
        MemoryLimits.Use last = use;
        return last.withRows(engine.map(OffHeapEngine::memoryBytes).orElse(0L) - last.rows());
    }

    @Override
    public long keyBytes() {
        return limits.plan().keyBytes();
    }

    private void measure() {
        usedKeyBytes = engine.map(current -> current.keyMemory().usedBytes()).orElse(0L);
        use = engine.map(rows -> jvm.use(rows.memoryBytes(), rows.spareBytes())).orElseGet(() -> jvm.use(0, 0));
    }

    /**
     * Memory that was freed goes on counting until the C library gives it back, or a collection shows that the heap has
     * emptied or that work buffers are no longer used. A node that takes no input might wait for either for good.
     */
    private void giveBack() {
        if (pressure() >= SHORT_FROM) {
            boolean shrunk = engine.map(OffHeapEngine::shrinkBuffers).orElse(false);
            shrunk |= workersBuffers.shrink();
            if (shrunk || pressure() >= 1) System.gc();
        }
        if (pressure() >= TRIM_FROM) jvm.trimNativeHeap();
    }

    private void every(Duration period, Runnable task) {
        // An exception would end the schedule, and leave the pressure where it was for good.
        Runnable guarded = () -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                LOG.warn("cannot measure memory: {}", e.toString());
            }
        };
        var _ = timer.scheduleWithFixedDelay(guarded, 0, period.toNanos(), TimeUnit.NANOSECONDS);
    }

    private static void gauge(MeterRegistry meters, String name, String help, Supplier<Number> value) {
        Gauge.builder("tidetable.node.memory." + name, value).description(help).register(meters);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
