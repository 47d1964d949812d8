package io.tidetable.node.threads;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Notices when yielding workers get next to no processor, as on a machine that is busy with other things or flooded with
 * reads. Yielding then protects nothing: epochs are late, and reads turn stale. Any thread.
 */
final class Starvation {
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    /** A worker of low priority gets a tenth of a core that one other thread wants all the time. */
    private static final int LEAST_SHARE_INVERSE = 8;

    private static final long RELIEF_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final LongSupplier clock;
    private final AtomicLong elapsedNanos = new AtomicLong();
    private final AtomicLong processorNanos = new AtomicLong();
    private volatile long reliefEndNanos;

    Starvation(LongSupplier clock) {
        this.clock = clock;
        reliefEndNanos = clock.getAsLong();
    }

    /** Counts one task of a yielding worker. */
    void record(long elapsed, long processor) {
        processorNanos.addAndGet(processor);
        if (elapsedNanos.addAndGet(elapsed) < SAMPLE_NANOS) return;
        long sampled = elapsedNanos.getAndSet(0);
        if (processorNanos.getAndSet(0) * LEAST_SHARE_INVERSE < sampled)
            reliefEndNanos = clock.getAsLong() + RELIEF_NANOS;
    }

    /** Whether workers should compete as equals for now. */
    boolean needsRelief() {
        return clock.getAsLong() - reliefEndNanos < 0;
    }
}
