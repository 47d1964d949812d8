package io.tidetable.engine.exec;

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

    private static final long LARGE_BYTES = 8 << 20;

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

    /** Drops the scratch spaces with large buffers, and returns whether any has been dropped since the last call. */
    synchronized boolean shrink() {
        boolean dropped = idle.removeIf(scratch -> scratch.grownBytes > LARGE_BYTES) || anyDropped;
        keptBytes = idle.stream().mapToLong(scratch -> scratch.grownBytes).sum();
        anyDropped = false;
        return dropped;
    }
}
