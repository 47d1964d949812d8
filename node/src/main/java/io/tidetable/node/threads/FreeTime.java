package io.tidetable.node.threads;

import com.sun.management.OperatingSystemMXBean;
import io.tidetable.net.transport.Gathering;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/** Measures how much processor time a node has free, and tells {@link Gathering}. */
public final class FreeTime implements AutoCloseable {
    /** Two epochs at the default interval, so that a sample does not depend on where in an epoch it begins. */
    private static final long PERIOD_MILLIS = 1000;

    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("free-time").daemon().factory());
    private final Gathering gathering;
    private final double cores;
    private final DoubleSupplier idleShare;
    private final double usableCores;
    private long sampledNanos = System.nanoTime();
    private long usedNanos = SYSTEM.getProcessCpuTime();

    /** @param sharing how many nodes share the machine */
    public FreeTime(Gathering gathering, int sharing) {
        this.gathering = gathering;
        int available = Runtime.getRuntime().availableProcessors();
        cores = (double) available / sharing;
        // Under a container's limit, idle cores are not the node's to use.
        usableCores = Scheduler.allowedCores().size() == available ? available : cores;
        idleShare = Scheduler.IS_LINUX ? CoreTimes.idle(Scheduler.allowedCores()) : () -> 1;
        var _ = thread.scheduleWithFixedDelay(this::sample, PERIOD_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void sample() {
        long elapsed = System.nanoTime() - sampledNanos;
        long used = SYSTEM.getProcessCpuTime() - usedNanos;
        sampledNanos += elapsed;
        usedNanos += used;
        gathering.review(Math.min(idleShare.getAsDouble(), 1 - used / (usableCores * elapsed)), cores, elapsed);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
