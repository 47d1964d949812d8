package io.tidetable.node.threads;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;

/** Sums the time for which one thread was kept from running, judged by how late a regular timer was. Use it on that thread. */
final class Pauses {
    /** Timers are this late on any busy machine. */
    private static final long LEAST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private long workedNanos;
    private long sumNanos;

    /** The thread's own work makes its timers late too, but would do the same on any other machine. */
    void timerRan(long lateNanos) {
        long before = workedNanos;
        workedNanos = threads.getCurrentThreadCpuTime();
        long pausedNanos = lateNanos - (workedNanos - before);
        if (pausedNanos >= LEAST_NANOS) sumNanos += pausedNanos;
    }

    long sumNanos() {
        return sumNanos;
    }
}
