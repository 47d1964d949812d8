package io.tidetable.node.memory;

import io.tidetable.engine.heap.RecordScratch;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The heap that outlasts collections, without the scratch data of running records. If that counted, reading a batch could make
 * the node full. The node would then refuse the batch, and read it anew each time that it was sent again.
 */
final class LiveHeap {
    private static final List<LiveHeap> POOLS = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .map(LiveHeap::new)
            .toList();

    private final MemoryPoolMXBean pool;
    private long collectedBytes;
    private long liveBytes;

    /** The most since the pool's last collection. */
    private long scratchBytes;

    private LiveHeap(MemoryPoolMXBean pool) {
        this.pool = pool;
    }

    /** @param ballastBytes what is only held to make the heap grow */
    static synchronized long bytes(LongSupplier ballastBytes) {
        long recordBytes = RecordScratch.takePeakBytes();
        return POOLS.stream()
                .mapToLong(pool -> pool.measure(recordBytes, ballastBytes))
                .sum();
    }

    private long measure(long recordBytes, LongSupplier ballastBytes) {
        // The ballast may grow, or be dropped, while the pool is asked.
        long ballastBefore = ballastBytes.getAsLong();
        long found = pool.getCollectionUsage().getUsed();
        long latestScratchBytes = recordBytes + Math.max(ballastBefore, ballastBytes.getAsLong());
        scratchBytes = Math.max(scratchBytes, latestScratchBytes);
        if (found != collectedBytes) {
            collectedBytes = found;
            // Scratch may have been garbage, so it only excuses a rise.
            liveBytes = Math.clamp(liveBytes, found - scratchBytes, found);
            scratchBytes = latestScratchBytes;
        }
        return Math.min(liveBytes, pool.getUsage().getUsed());
    }
}
