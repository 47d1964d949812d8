package io.tidetable.core.spi.engine;

import java.lang.foreign.MemorySegment;

/** Memory outside the heap, apart from the rows. Any thread. */
public interface OffHeap {
    /** @param free gives the bytes back at once, and they must not be used afterwards. Otherwise they go when nothing refers to them. */
    record Block(MemorySegment bytes, Runnable free) {}

    /** Zeros, aligned for longs. */
    Block allocate(long bytes);

    long usedBytes();
}
