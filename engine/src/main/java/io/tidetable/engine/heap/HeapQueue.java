package io.tidetable.engine.heap;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/** All workers share one heap. So a record that lacks room waits while other records that have taken much are still running. */
final class HeapQueue {
    /** Such a record may hang. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** Nothing announces that a thread has begun to wait for a lock. */
    private static final Duration LOCK_CHECK_PERIOD = Duration.ofMillis(50);

    /** @param allowedBytes what the record was last allowed, which the heap may not show yet */
    private record Running(long threadId, long allowedBytes) {}

    private static final Map<HeapBudget, Running> RUNNING = new HashMap<>();

    private static long wakeUps;
    private static int waiting;

    enum Verdict {
        FITS,
        /** Only records that wait for heap or for a lock are left, so one must give up what it holds. */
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
                boolean inTurn = HeapTurns.isTurnOfThisThread();
                if (RUNNING.isEmpty() && waiting == 1) return Verdict.TOO_LARGE;
                if (System.nanoTime() - deadlineNanos >= 0) return givenUp();
                if (RUNNING.isEmpty() ? !inTurn : blocksAllRunning()) return Verdict.CROWDED_OUT;
                if (RUNNING.isEmpty()) wakeAll();
                awaitChange(deadlineNanos);
            }
            return Verdict.FITS;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return givenUp();
        } finally {
            waiting--;
            RUNNING.put(record, new Running(Thread.currentThread().threadId(), comingBytes));
        }
    }

    static synchronized void end(HeapBudget record) {
        RUNNING.remove(record);
        wakeAll();
    }

    private static synchronized void wakeAll() {
        wakeUps++;
        HeapQueue.class.notifyAll();
    }

    private static synchronized void awaitChange(long deadlineNanos) throws InterruptedException {
        long seen = wakeUps;
        while (seen == wakeUps && System.nanoTime() - deadlineNanos < 0 && !blocksAllRunning())
            HeapQueue.class.wait(LOCK_CHECK_PERIOD.toMillis());
    }

    /** A record that has waited in vain in its turn gets no other. */
    private static Verdict givenUp() {
        return HeapTurns.isTurnOfThisThread() ? Verdict.TOO_LARGE : Verdict.CROWDED_OUT;
    }

    /** Whether records count as running, but all of them wait for a lock of the job's that this thread holds. */
    private static boolean blocksAllRunning() {
        return !RUNNING.isEmpty() && RUNNING.values().stream().allMatch(HeapQueue::waitsForThisThread);
    }

    private static boolean waitsForThisThread(Running record) {
        ThreadInfo thread = ManagementFactory.getThreadMXBean().getThreadInfo(record.threadId);
        return thread != null
                && thread.getLockOwnerId() == Thread.currentThread().threadId()
                && thread.getLockInfo().getIdentityHashCode() != System.identityHashCode(HeapQueue.class);
    }

    private static long allowedBytes() {
        return RUNNING.values().stream().mapToLong(Running::allowedBytes).sum();
    }
}
