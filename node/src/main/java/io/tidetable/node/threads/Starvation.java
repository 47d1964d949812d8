package io.tidetable.node.threads;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Says when workers must stop yielding: on a machine that is busy with other things or flooded with reads, they would get
 * next to no processor. Yielding then protects nothing: epochs are late, reads turn stale, and each pause of the JVM lasts
 * until a starved worker has had its turn. Any thread.
 */
final class Starvation {
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    /** Workers that share their cores with a few others of their kind still get more than this. */
    private static final int MIN_SHARE_INVERSE = 8;

    /** Fewer starved samples in a row are a burst of compiling, which costs requests less than the relief would. */
    private static final int LASTING_SAMPLES = 4;

    private static final long RELIEF_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Below this, a core that yielding workers can have is rare. */
    private static final double MIN_HEADROOM = 0.2;

    private final LongSupplier clock;
    private final boolean idleClass;
    private final DoubleSupplier headroom;
    private final AtomicLong elapsedNanos = new AtomicLong();
    private final AtomicLong processorNanos = new AtomicLong();
    private final AtomicLong sampledNanos;
    private final AtomicLong starvedNanos = new AtomicLong();
    private volatile long reliefEndNanos;
    private volatile long starvedEndNanos;
    private volatile boolean crowded;

    /** @param headroom the share of the cores left by normal threads since it was last asked */
    Starvation(LongSupplier clock, WorkerPriority priority, DoubleSupplier headroom) {
        idleClass = priority == WorkerPriority.IDLE;
        this.clock = clock;
        this.headroom = headroom;
        reliefEndNanos = starvedEndNanos = clock.getAsLong();
        sampledNanos = new AtomicLong(reliefEndNanos);
    }

    /** Counts one task of a yielding worker. */
    void record(long elapsed, long processor) {
        processorNanos.addAndGet(processor);
        if (elapsedNanos.addAndGet(elapsed) < SAMPLE_NANOS) return;
        long sampled = elapsedNanos.getAndSet(0);
        // Nice workers on cores that are not crowded wait only for one another. Normal ones would too, and reads with
        // them.
        if (processorNanos.getAndSet(0) * MIN_SHARE_INVERSE >= sampled) starvedNanos.set(0);
        else if (isCrowded()) relieve();
        else if (idleClass && starvedNanos.addAndGet(sampled) >= LASTING_SAMPLES * SAMPLE_NANOS)
            starvedEndNanos = Math.ceilDiv(clock.getAsLong() + 1, RELIEF_NANOS) * RELIEF_NANOS;
    }

    void relieve() {
        reliefEndNanos = clock.getAsLong() + RELIEF_NANOS;
    }

    /** Whether workers of a higher priority should take over for now. */
    boolean needsRelief() {
        return needsAllWorkers() || clock.getAsLong() - starvedEndNanos < 0;
    }

    /**
     * Whether the spare ones should join them. Not if an idle worker has only lost its core to a nice thread. That is often
     * another node's relief, and relieving it with every worker would starve the next node's, round and round. For the same
     * reason, such relief ends at the same moments for all nodes of a machine.
     */
    boolean needsAllWorkers() {
        return (idleClass && isCrowded()) || clock.getAsLong() - reliefEndNanos < 0;
    }

    private boolean isCrowded() {
        long now = clock.getAsLong();
        long sampled = sampledNanos.get();
        if (now - sampled >= SAMPLE_NANOS && sampledNanos.compareAndSet(sampled, now))
            crowded = headroom.getAsDouble() < MIN_HEADROOM;
        return crowded;
    }
}
