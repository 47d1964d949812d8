package io.tidetable.node.threads;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Sums the time for which some threads have been ready to run, and have waited for a core. Only Linux tells of that. */
final class CoreWaits {
    /** A look costs some microseconds. */
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final LongAdder sumNanos = new LongAdder();

    /** For one thread. */
    final class Meter implements AutoCloseable {
        private final RunnableTime time = new RunnableTime();
        private long lookedNanos = System.nanoTime();
        private long countedNanos;

        /** Call after each task. */
        void look() {
            if (System.nanoTime() - lookedNanos < PERIOD_NANOS) return;
            lookedNanos = System.nanoTime();
            long waitedNanos = time.waitedNanos();
            sumNanos.add(waitedNanos - countedNanos);
            countedNanos = waitedNanos;
        }

        @Override
        public void close() {
            time.close();
        }
    }

    /** Any thread. */
    long sumNanos() {
        return sumNanos.sum();
    }
}
