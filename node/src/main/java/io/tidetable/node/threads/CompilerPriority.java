package io.tidetable.node.threads;

/**
 * Says when the optimising compiler begins to yield. A cold node cannot keep up until its code is compiled, so at first the
 * compiler competes with the workers as an equal. Later it only recompiles, which is less urgent than requests or a failover.
 * A thread cannot raise its priority again, so idle time does not count as warming up. See journal/cold-nodes.md.
 */
final class CompilerPriority {
    /** A node is warm once its workers have been this busy in so many samples. */
    private static final double BUSY_CORES = 0.1;

    private static final int BUSY_SAMPLES = 30;

    private final Runnable lower;
    private int busySamples;
    private volatile boolean warm;

    CompilerPriority(Runnable lower) {
        this.lower = lower;
    }

    /** Any thread. */
    boolean isWarm() {
        return warm;
    }

    /** Call each second. */
    void review(double batchCores) {
        if (warm || batchCores < BUSY_CORES || ++busySamples < BUSY_SAMPLES) return;
        warm = true;
        lower.run();
    }
}
