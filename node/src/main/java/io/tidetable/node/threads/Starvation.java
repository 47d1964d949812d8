package io.tidetable.node.threads;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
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

    private static final Duration RELIEF = Duration.ofSeconds(5);

    private final LongSupplier clock;
    private final BooleanSupplier crowded;
    private final AtomicLong elapsedNanos = new AtomicLong();
    private final AtomicLong processorNanos = new AtomicLong();
    private final AtomicLong reliefEndNanos;

    /** @param crowded whether threads of normal priority fill the cores */
    Starvation(LongSupplier clock, BooleanSupplier crowded) {
        this.clock = clock;
        this.crowded = crowded;
        reliefEndNanos = new AtomicLong(clock.getAsLong());
    }

    /** Counts one task of a yielding worker. On cores that are not crowded, workers wait only for one another, as normal ones would. */
    void record(long elapsed, long processor) {
        processorNanos.addAndGet(processor);
        if (elapsedNanos.addAndGet(elapsed) < SAMPLE_NANOS) return;
        if (processorNanos.getAndSet(0) * MIN_SHARE_INVERSE < elapsedNanos.getAndSet(0) && crowded.getAsBoolean())
            relieveFor(RELIEF);
    }

    void relieveFor(Duration time) {
        reliefEndNanos.accumulateAndGet(clock.getAsLong() + time.toNanos(), Math::max);
    }

    /** Whether workers of normal priority should take over for now. */
    boolean needsRelief() {
        return clock.getAsLong() < reliefEndNanos.get();
    }
}
