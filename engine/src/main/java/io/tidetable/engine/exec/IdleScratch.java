package io.tidetable.engine.exec;

import io.tidetable.engine.memory.ThreadBuffers;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The scratch spaces that no thread is using. A scratch space's buffers keep the size of the largest work that it has done, which spares
 * the next epoch their growth. They shrink by the scratch space being dropped: a collection then frees them. Any thread.
 */
final class IdleScratch {
    /** The JVM limits the sum of such buffers, and each scratch space may have its turn at a hot partition. */
    private static final long MAX_BYTES = 512 << 20;

    private final Deque<WorkerScratch> idle = new ArrayDeque<>();
    private long keptBytes;
    private boolean anyDropped;

    synchronized @Nullable WorkerScratch take() {
        WorkerScratch scratch = idle.pollFirst();
        if (scratch != null) keptBytes -= scratch.grownBytes;
        return scratch;
    }

    synchronized void giveBack(WorkerScratch scratch) {
        if (keptBytes + scratch.grownBytes > MAX_BYTES) {
            anyDropped = true;
            return;
        }
        keptBytes += scratch.grownBytes;
        idle.addFirst(scratch);
    }

    /** Drops the scratch spaces unless they are small in all, and returns whether any has been dropped since the last call. */
    synchronized boolean shrink() {
        boolean dropped = anyDropped;
        if (keptBytes > ThreadBuffers.SMALL_BYTES) {
            idle.clear();
            keptBytes = 0;
            dropped = true;
        }
        anyDropped = false;
        return dropped;
    }
}
