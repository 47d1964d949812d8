package io.tidetable.engine.heap;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/** All workers share one heap. So a record that lacks room waits while other records that have taken much are still running. */
final class HeapQueue {
    /** Such a record may hang, or may need a lock of the job's that the waiting one holds. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** With the bytes that each was last allowed, which the heap may not show yet. */
    private static final Map<HeapBudget, Long> RUNNING = new HashMap<>();

    private static int waiting;

    enum Verdict {
        FITS,
        /** Only records that wait are left, so one must give up what it holds. */
        CROWDED_OUT,
        TOO_LARGE
    }

    private HeapQueue() {}

    /**
     * Whatever the verdict, the record counts as running until its {@link #end}.
     *
     * @param fits whether the record has room, if other records take that many more bytes
     */
    static synchronized Verdict await(HeapBudget record, long comingBytes, LongPredicate fits) {
        RUNNING.remove(record);
        waiting++;
        try {
            long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
            while (!fits.test(allowedBytes())) {
                long leftNanos = deadlineNanos - System.nanoTime();
                if (RUNNING.isEmpty() && waiting == 1) return Verdict.TOO_LARGE;
                if (leftNanos <= 0 || (RUNNING.isEmpty() && !HeapTurns.isTurnOfThisThread()))
                    return Verdict.CROWDED_OUT;
                if (RUNNING.isEmpty()) HeapQueue.class.notifyAll();
                TimeUnit.NANOSECONDS.timedWait(HeapQueue.class, leftNanos);
            }
            return Verdict.FITS;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return Verdict.CROWDED_OUT;
        } finally {
            waiting--;
            RUNNING.put(record, comingBytes);
        }
    }

    static synchronized void end(HeapBudget record) {
        RUNNING.remove(record);
        HeapQueue.class.notifyAll();
    }

    private static long allowedBytes() {
        return RUNNING.values().stream().mapToLong(Long::longValue).sum();
    }
}
