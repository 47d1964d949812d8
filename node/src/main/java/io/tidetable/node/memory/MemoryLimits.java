package io.tidetable.node.memory;

import io.tidetable.wire.jobs.JobResources;

/**
 * How much memory a node may use.
 *
 * @param processBytes for all of the process: rows, heap, buffers and the JVM itself
 * @param rowBytes for rows alone, which matters only if it is reached first
 */
public record MemoryLimits(long processBytes, long rowBytes) {
    public static final long MIN_PROCESS_BYTES = JobResources.MIN_MEMORY_BYTES;

    /** A collector that is left less than the rest stalls the threads that allocate. */
    static final double LIVE_SHARE_OF_HEAP = 0.7;

    /** Past this, the work of an epoch may no longer fit. */
    private static final double MAX_LIVE_SHARE_OF_HEAP = 0.85;

    /**
     * What a process uses at one moment, in bytes.
     *
     * @param liveHeap what outlasts collections: request ids, streams, and input and chunks that wait
     * @param offHeap all that is resident outside the heap and not free for rows. It includes the rows.
     */
    public record Use(long rows, long offHeap, long heap, long liveHeap, long mostHeap) {
        /** As if so many bytes outside the heap, other than rows, were free. */
        Use without(long bytes) {
            return new Use(rows, offHeap - bytes, heap, liveHeap, mostHeap);
        }

        Use withRows(long more) {
            return new Use(rows + more, offHeap + more, heap, liveHeap, mostHeap);
        }
    }

    public MemoryLimits {
        if (processBytes < MIN_PROCESS_BYTES)
            throw new IllegalArgumentException("memory-limit covers the whole process, so it must be "
                    + (MIN_PROCESS_BYTES >> 30) + "GiB at least; row-memory-limit is for the rows alone");
        if (rowBytes <= 0) throw new IllegalArgumentException("row-memory-limit must be above 0");
    }

    public MemoryPlan plan() {
        return new MemoryPlan(processBytes);
    }

    static boolean heapExhausted(Use use) {
        return use.liveHeap >= MAX_LIVE_SHARE_OF_HEAP * use.mostHeap;
    }

    long countedBytes(Use use) {
        return Math.max(use.rows, use.offHeap) + Math.max(use.heap, plan().heapBytes(use.mostHeap));
    }

    /** What the limit leaves for more rows. Garbage does not count, since a collection frees it. */
    long leftBytes(Use use) {
        if (heapExhausted(use)) return 0;
        return processBytes - Math.max(use.rows, use.offHeap) - Math.max(use.liveHeap, plan().heapBytes(use.mostHeap));
    }

    /** 1 where input is pushed back on, by whichever of the process, its rows and its heap is fullest. */
    double pressure(Use use) {
        return Math.max(
                processPressure(use),
                Math.max((double) use.rows / rowBytes, use.liveHeap / (LIVE_SHARE_OF_HEAP * use.mostHeap)));
    }

    /** How many bytes of rows must go to bring the process and its rows down to that pressure. Garbage does not count. */
    long rowBytesAbove(Use use, double pressure) {
        double roomBytes = plan().inputStopBytes() - plan().heapBytes(use.mostHeap);
        return (long) Math.max(use.rows - pressure * rowBytes, Math.max(use.rows, use.offHeap) - pressure * roomBytes);
    }

    /** The least limit for the whole process that keeps it below that pressure. Garbage does not count. */
    static long leastFor(Use use, double pressure) {
        Use collected = new Use(use.rows, use.offHeap, use.liveHeap, use.liveHeap, use.mostHeap);
        long bytes = MIN_PROCESS_BYTES;
        while (new MemoryLimits(bytes, Long.MAX_VALUE).processPressure(collected) >= pressure) bytes += bytes / 32;
        return bytes;
    }

    private double processPressure(Use use) {
        // The heap's part is left out of both sides, or a small node would look nearly full while it is empty.
        long heap = plan().heapBytes(use.mostHeap);
        return (countedBytes(use) - heap) / (plan().inputStopBytes() - heap);
    }
}
