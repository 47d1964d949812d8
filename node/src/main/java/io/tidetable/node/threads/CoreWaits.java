package io.tidetable.node.threads;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Sums the time for which a worker has been ready to run, and has waited for a core. Of workers that wait at the same time, one counts.
 * Only Linux tells of such waits, and only once they have ended. A starved worker may wait for seconds, so it is watched from outside.
 */
final class CoreWaits {
    /** A look costs some microseconds. */
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final List<Meter> meters = new CopyOnWriteArrayList<>();
    private long summedNanos = System.nanoTime();
    private long sumNanos;

    /** For the thread that makes it. */
    final class Meter implements AutoCloseable {
        private final RunnableTime time = new RunnableTime();
        private final SystemThread thread = new SystemThread(Scheduler.IS_LINUX ? Scheduler.idOfThisThread() : 0);
        private final BooleanSupplier hasWork;
        private volatile long lookedNanos = System.nanoTime();
        private volatile long waitedNanos;
        private long countedNanos;
        private long ranNanos;

        Meter(BooleanSupplier hasWork) {
            this.hasWork = hasWork;
            meters.add(this);
        }

        /** Call after each task. */
        void look() {
            if (System.nanoTime() - lookedNanos < PERIOD_NANOS) return;
            lookedNanos = System.nanoTime();
            waitedNanos = time.waitedNanos();
        }

        private long takeNanos(long now, long elapsedNanos) {
            long known = waitedNanos;
            if (now - lookedNanos > 2 * PERIOD_NANOS && hasWork.getAsBoolean()) {
                long before = ranNanos;
                ranNanos = thread.processorNanos();
                known = ranNanos == before && thread.isRunnable() ? countedNanos + elapsedNanos : thread.waitedNanos();
            }
            long moreNanos = Math.max(0, known - countedNanos);
            countedNanos += moreNanos;
            return moreNanos;
        }

        @Override
        public void close() {
            meters.remove(this);
            time.close();
        }
    }

    /** Call it on one thread, several times a second. */
    long sumNanos() {
        long now = System.nanoTime();
        long elapsedNanos = now - summedNanos;
        if (elapsedNanos < PERIOD_NANOS) return sumNanos;
        summedNanos = now;
        long longestNanos = 0;
        for (Meter meter : meters) longestNanos = Math.max(longestNanos, meter.takeNanos(now, elapsedNanos));
        sumNanos += Math.min(longestNanos, elapsedNanos);
        return sumNanos;
    }
}
