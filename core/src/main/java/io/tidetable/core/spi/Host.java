package io.tidetable.core.spi;

import io.tidetable.core.spi.meter.EpochStep;
import java.util.concurrent.TimeUnit;

/** The protocol thread of one incarnation. All protocol code, and every callback of every port, runs on it. */
public interface Host {
    /** Monotonic time. Any thread. */
    long nanos();

    /** Calendar time, which may jump. It decides nothing but batch time and the phase of commit groups. */
    long wallMillis();

    /** The same, as finely as the clock allows. */
    default long wallNanos() {
        return TimeUnit.MILLISECONDS.toNanos(wallMillis());
    }

    long randomLong();

    /** Runs a task on the protocol thread, in order of submission. Any thread. */
    void execute(Runnable task);

    /** The same, in the same order, but it wakes nobody: the task waits until the thread next runs, some milliseconds at most. */
    default void executeSoon(Runnable task) {
        execute(task);
    }

    void after(long delayNanos, Runnable task);

    /**
     * As {@link #execute}, for a step on an update's way. An urgent task does not wait behind a burst of other tasks. So urgent
     * tasks keep their order among themselves, but not with other tasks. Any thread.
     */
    void executeUrgently(Runnable task);

    void urgentlyAfter(long delayNanos, Runnable task);

    /** Leaves the rest of a long task for later. Only urgent tasks, and continuations that were named earlier, run in between. */
    void continueWith(Runnable rest);

    /** If this process was kept from running until moments ago, how long ago that began; else 0. Input may be unread since. */
    default long stalledNanos() {
        return 0;
    }

    /** By how much {@code update-linger} is cut, because the node has processor time to spare. It is 1 while the node is short of time. */
    int lingerDivisor();

    default boolean isShortOfTime() {
        return lingerDivisor() == 1;
    }

    /** How full this process's memory is, as a share of the level at which input is pushed back on. Any thread. */
    default double memoryPressure() {
        return memoryPressureWith(0);
    }

    /** What that would be with so many more bytes of rows. */
    double memoryPressureWith(long rowBytes);

    /** How many bytes of rows must be spilled for this process not to be short of memory. It is 0 or less if the process is not. */
    long surplusRowBytes();

    /** Has so many bytes count towards the pressure as if they were rows, in place of the last such amount. A restart would need them. */
    void reserveMemory(long bytes);

    /** Whether the heap is so full that a little more on it would end the process. */
    boolean heapExhausted();

    /**
     * How many more bytes of rows this process can take before it passes its memory limit, well above the level at which
     * input stops. The system may end it there. It is 0 or less while the heap is exhausted. Any thread.
     */
    long memoryLeftBytes();

    /** How much the fingerprints of idempotency keys may take. They do not count in {@link #memoryPressure}. */
    long keyMemoryBytes();

    /** The sum of the times for which this thread stood still with its process or machine. Waiting for a core is no pause. */
    default long pausedNanos() {
        return 0;
    }

    /** The processor time that this process has used. */
    default long processorNanos() {
        return 0;
    }

    /** How many cores the process could use at its start, or 0 if that is not known. */
    default int cores() {
        return 0;
    }

    /** The sum of the times by which this thread has been late, for whatever reason. */
    default long delayedNanos() {
        return pausedNanos();
    }

    /** Notes a step of an epoch, if the node keeps a trace. */
    default void passed(EpochStep step, long epoch, long amount) {}

    /**
     * Ends this incarnation: no later task or callback of it runs, and its client connections close. A new one starts on
     * the same disk and control log. An exception on the protocol thread, a worker or the disk has the same effect.
     */
    void restart(String reason);

    /** Stops the node for good, because only an operator can help. */
    void halt(String reason);
}
