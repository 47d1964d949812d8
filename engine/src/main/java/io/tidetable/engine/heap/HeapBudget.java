package io.tidetable.engine.heap;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops a job's code before it fills the heap, since a full heap fails whichever thread allocates next. Code must leave as much
 * of the heap free as it has allocated, up to a reserve, and never less than the small reserve.
 * Garbage counts as free, so code that only makes garbage never fails.
 *
 * <p>Two kinds of code may use up all but the last reserve, since an error in them would outlast the record. One tidies up after a
 * refusal, as a {@code finally} does. The other is a class's initialiser, which the JVM never runs a second time.
 *
 * <p>One thread uses a budget at a time.
 */
public final class HeapBudget {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
    private static final long BYTES_BETWEEN_CHECKS = HEAP_BYTES / 128;
    private static final long LAST_RESERVE_BYTES = HEAP_BYTES / 32;
    private static final long UNKNOWN = -1;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<HeapBudget> CURRENT = ThreadLocal.withInitial(HeapBudget::new);

    public enum Reserve {
        /** For a record's first run. It is larger, so that a record which has succeeded also fits on a fuller node. */
        LARGE(HEAP_BYTES / 4),
        /** For {@code define}, for the job's own threads, and for a record that a replay must fold. */
        SMALL(HEAP_BYTES / 16);

        private final long bytes;

        Reserve(long bytes) {
            this.bytes = bytes;
        }
    }

    private Reserve reserve = Reserve.SMALL;
    private boolean countsRecords;

    /** What the thread had allocated at this record's first check. Most records have none, and so pay nothing. */
    private long startBytes = UNKNOWN;

    /** What the {@link RecordScratch} has been told of this record. */
    private long scratchBytes;

    private long checkedBytes;
    private int refusals;
    private boolean queued;

    /** Whether the record's first refusal was for lack of heap that other records held. */
    private boolean crowdedOut;

    public static HeapBudget ofThisThread() {
        return CURRENT.get();
    }

    /** Does work in which each record that goes to the job's code follows a call of {@link #nextRecord}. */
    public <T> T cover(Reserve wanted, Supplier<T> work) {
        HeapBudget outer = CURRENT.get();
        Reserve before = reserve;
        CURRENT.set(this);
        reserve = wanted;
        countsRecords = true;
        nextRecord();
        try {
            return work.get();
        } finally {
            if (queued) leaveQueue();
            reserve = before;
            CURRENT.set(outer);
        }
    }

    public void nextRecord() {
        startBytes = UNKNOWN;
        refusals = 0;
        crowdedOut = false;
        if (queued) leaveQueue();
    }

    private void leaveQueue() {
        queued = false;
        noteScratch(0);
        HeapQueue.end(this);
    }

    private void noteScratch(long bytes) {
        RecordScratch.add(bytes - scratchBytes);
        scratchBytes = bytes;
    }

    /** An allocation has been refused. The record fails even if its code catches the error, since a replay may have room. */
    public void noteRefusal() {
        if (countsRecords) refusals++;
    }

    /** The record's failure, given what its code threw. */
    public @Nullable Throwable takeFailure(@Nullable Throwable thrown) {
        if (refusals == 0) return thrown;
        boolean mayFit = crowdedOut;
        nextRecord();
        if (mayFit) return new JobHeapError("other records held the heap", true);
        return thrown instanceof OutOfMemoryError ? thrown : caughtRefusal();
    }

    /** Call when the job's code has returned. */
    public void failIfRefused() {
        if (refusals > 0) throw caughtRefusal();
    }

    private static JobHeapError caughtRefusal() {
        return new JobHeapError("the job's code ran out of heap, and caught the error", false);
    }

    /**
     * As {@link #takeFailure}, but a record that was crowded out first gets its turn, and has no failure if it then fits.
     *
     * @param again undoes what the record has made, and runs it once more
     */
    public @Nullable Throwable failureAfterTurn(Throwable thrown, Runnable again) {
        return HeapTurns.whileCrowdedOut(takeFailure(thrown), () -> {
            try {
                again.run();
                return takeFailure(null);
            } catch (Throwable e) {
                return takeFailure(e);
            }
        });
    }

    /** @throws JobHeapError if the job's code may not go on to allocate that much more */
    public void check(long comingBytes) {
        if (refusals > 1 && !JobFrames.isInitialisingAClass())
            throw new JobHeapError("the job's code went on after it had run out of heap", false);
        long allocated = THREADS.getCurrentThreadAllocatedBytes();
        if (startBytes == UNKNOWN) startBytes = allocated;
        // The last check may have been on another thread.
        if (Math.abs(allocated - checkedBytes) + comingBytes < BYTES_BETWEEN_CHECKS) return;
        long taken = allocated - startBytes + comingBytes;
        long toLeave = Math.clamp(taken, Reserve.SMALL.bytes, reserve.bytes);
        if (refusals > 0 || (freeBytes() < comingBytes + toLeave && JobFrames.isInitialisingAClass()))
            toLeave = LAST_RESERVE_BYTES;
        if (taken >= BYTES_BETWEEN_CHECKS || freeBytes() < comingBytes + toLeave) require(taken, comingBytes, toLeave);
        checkedBytes = allocated;
    }

    private void require(long takenBytes, long comingBytes, long toLeave) {
        long bytes = comingBytes + toLeave;
        var verdict = HeapQueue.Verdict.TOO_LARGE;
        if (countsRecords && bytes <= HEAP_BYTES) {
            queued = true;
            noteScratch(Math.clamp(takenBytes, 0, HEAP_BYTES));
            verdict = HeapQueue.await(this, comingBytes, others -> canFree(bytes + others));
        } else if (canFree(bytes)) return;
        if (verdict == HeapQueue.Verdict.FITS) return;
        if (verdict == HeapQueue.Verdict.TOO_LARGE && bytes <= HEAP_BYTES) {
            clearSoftReferences();
            if (freeBytes() >= bytes) return;
        }
        if (refusals == 0) crowdedOut = verdict == HeapQueue.Verdict.CROWDED_OUT;
        noteRefusal();
        throw new JobHeapError(
                "the job's code needs more of the heap of %d MiB than can be spared".formatted(HEAP_BYTES >> 20),
                crowdedOut);
    }

    private static boolean canFree(long bytes) {
        if (bytes > HEAP_BYTES) return false;
        if (freeBytes() < bytes) System.gc();
        return freeBytes() >= bytes;
    }

    /** They hold replaced versions of the job. The JVM promises to clear them only before it refuses an allocation. */
    @SuppressWarnings("ReachabilityFenceUsage") // The fence only keeps the compiler from dropping the allocation.
    private void clearSoftReferences() {
        int before = refusals;
        try {
            Reference.reachabilityFence(new long[(int) Math.min(HEAP_BYTES / Long.BYTES, Integer.MAX_VALUE - 8)]);
        } catch (OutOfMemoryError _) {
            refusals = before;
        }
    }

    private static long freeBytes() {
        Runtime runtime = Runtime.getRuntime();
        return HEAP_BYTES - runtime.totalMemory() + runtime.freeMemory();
    }
}
