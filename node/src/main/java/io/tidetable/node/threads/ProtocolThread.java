package io.tidetable.node.threads;

import com.sun.management.OperatingSystemMXBean;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.tidetable.core.spi.Host;
import io.tidetable.core.spi.meter.EpochStep;
import io.tidetable.net.transport.Gathering;
import io.tidetable.net.transport.Transport;
import io.tidetable.node.trace.EpochTrace;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** An incarnation's protocol thread. It is an event loop, so the prompt traffic class's messages need no hand-over. */
public final class ProtocolThread implements Host, AutoCloseable {
    /** @param forGood whether the process must stop, and not start another incarnation */
    public record Ending(String reason, boolean forGood, Optional<Throwable> cause) {}

    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    /** Counted once, since a thread that has been confined later sees only its own cores. */
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    private static final long LONG_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A stall is seen only from when a timer falls due. What this leaves out is within the allowance for the way (P6). */
    private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** For this long after a stall, what the client loops read may have lain in a socket since it began. */
    private static final long AFTERMATH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final LongConsumer longTasks;
    private final MemoryGauge memory;
    private final Gathering gathering;
    private final EventLoopGroup group = Transport.loops("protocol", 1);
    private final EventLoop loop = group.next();
    private final TaskSlices tasks = new TaskSlices((SingleThreadEventLoop) loop, this::run);
    private final CompletableFuture<Ending> ending = new CompletableFuture<>();
    private final SecureRandom random = new SecureRandom();
    private final RunnableTime runnableTime = new RunnableTime();
    private final Pauses pauses = new Pauses(runnableTime);
    private volatile EpochTrace trace = EpochTrace.NONE;
    private long probeDueNanos = nanos();
    private long stallBeganNanos;
    private long stallEndedNanos = nanos() - AFTERMATH_NANOS;

    /** @param longTasks told the nanoseconds of each task that kept updates waiting for over a millisecond */
    public ProtocolThread(LongConsumer longTasks, MemoryGauge memory, Gathering gathering) {
        this.gathering = gathering;
        this.memory = memory;
        this.longTasks = longTasks;
        execute(this::probe);
    }

    /** Call before any work is given to it. The trace ends with this thread. */
    public void keep(EpochTrace epochTrace) {
        trace = epochTrace;
    }

    EpochTrace trace() {
        return trace;
    }

    @Override
    public void passed(EpochStep step, long epoch, long amount) {
        trace.passed(step, epoch, amount);
    }

    public EventLoop loop() {
        return loop;
    }

    /** Completes with the first reason given for ending the incarnation. */
    public CompletableFuture<Ending> ending() {
        return ending;
    }

    /** Ends the incarnation because of an exception on any of its threads. */
    public void fail(Throwable cause) {
        ending.complete(new Ending(cause.toString(), false, Optional.of(cause)));
    }

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long wallNanos() {
        return Instant.EPOCH.until(Instant.now(), ChronoUnit.NANOS);
    }

    @Override
    public long randomLong() {
        return random.nextLong();
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void executeUrgently(Runnable task) {
        Transport.submit(loop, () -> run(task));
    }

    @Override
    public void continueWith(Runnable rest) {
        tasks.continueWith(rest);
    }

    /** The probe wakes the thread, if nothing else does. */
    @Override
    public void executeSoon(Runnable task) {
        tasks.addLazily(task);
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        schedule(delayNanos, () -> tasks.add(task));
    }

    @Override
    public void urgentlyAfter(long delayNanos, Runnable task) {
        schedule(delayNanos, () -> run(task));
    }

    private void schedule(long delayNanos, Runnable task) {
        Executor delayed = due -> {
            var _ = loop.schedule(due, delayNanos, TimeUnit.NANOSECONDS);
        };
        Transport.submit(delayed, task);
    }

    @Override
    public long stalledNanos() {
        // After a stall, messages are handled before the timers that would show it.
        long now = nanos();
        noteStall(now);
        return now - stallEndedNanos < AFTERMATH_NANOS ? now - stallBeganNanos : 0;
    }

    Gathering gathering() {
        return gathering;
    }

    @Override
    public int lingerDivisor() {
        return gathering.lingerDivisor();
    }

    @Override
    public double memoryPressureWith(long rowBytes) {
        return memory.pressureWith(rowBytes);
    }

    @Override
    public long surplusRowBytes() {
        return memory.surplusRowBytes();
    }

    @Override
    public void reserveMemory(long bytes) {
        memory.reserve(bytes);
    }

    @Override
    public boolean heapExhausted() {
        return memory.heapExhausted();
    }

    @Override
    public long memoryLeftBytes() {
        return memory.leftBytes();
    }

    @Override
    public long keyMemoryBytes() {
        return memory.keyBytes();
    }

    @Override
    public long pausedNanos() {
        return pauses.sumNanos();
    }

    @Override
    public long processorNanos() {
        return SYSTEM.getProcessCpuTime();
    }

    @Override
    public int cores() {
        return CORES;
    }

    @Override
    public long delayedNanos() {
        return pauses.delayedNanos();
    }

    @Override
    public void restart(String reason) {
        ending.complete(new Ending(reason, false, Optional.empty()));
    }

    @Override
    public void halt(String reason) {
        ending.complete(new Ending(reason, true, Optional.empty()));
    }

    @Override
    public void close() {
        restart("closed");
        Transport.stop(group);
        runnableTime.close();
        trace.close();
    }

    private void noteStall(long now) {
        if (now - probeDueNanos < PROBE_NANOS) return;
        stallBeganNanos = probeDueNanos;
        stallEndedNanos = now;
    }

    private void probe() {
        noteStall(nanos());
        pauses.timerRan(nanos() - probeDueNanos);
        probeDueNanos = nanos() + PROBE_NANOS;
        after(PROBE_NANOS, this::probe);
    }

    private void run(Runnable task) {
        if (ending.isDone()) return;
        long start = nanos();
        try {
            task.run();
        } catch (Throwable e) {
            fail(e);
        }
        long took = nanos() - start;
        if (took > LONG_TASK_NANOS) longTasks.accept(took);
    }
}
