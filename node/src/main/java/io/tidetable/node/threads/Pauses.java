package io.tidetable.node.threads;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Sums the time for which one thread's process or machine stood still, judged by how late a regular timer was. Use it on that thread. */
final class Pauses {
    /** Timers are this late on any busy machine. */
    private static final long MIN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final LongSupplier runnableNanos;
    private long runnableBefore;
    private long sumNanos;
    private long delayedNanos;

    /** @param runnableNanos for how long in all the thread has run, or waited for a core */
    Pauses(LongSupplier runnableNanos) {
        this.runnableNanos = runnableNanos;
    }

    /**
     * The thread's own work makes its timers late too, and so does waiting for a core behind the compiler or the network.
     * Both would be the same on any other machine: a controller that counted them would only pass the lead on and on.
     */
    void timerRan(long lateNanos) {
        long before = runnableBefore;
        runnableBefore = runnableNanos.getAsLong();
        long pausedNanos = lateNanos - (runnableBefore - before);
        if (pausedNanos >= MIN_NANOS) sumNanos += pausedNanos;
        if (lateNanos >= MIN_NANOS) delayedNanos += lateNanos;
    }

    /** With the lateness that was no pause. */
    long delayedNanos() {
        return delayedNanos;
    }

    long sumNanos() {
        return sumNanos;
    }
}
