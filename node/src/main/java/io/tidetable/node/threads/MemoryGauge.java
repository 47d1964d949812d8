package io.tidetable.node.threads;

import io.tidetable.core.spi.Host;
import io.tidetable.engine.OffHeapEngine;
import io.tidetable.engine.memory.ThreadBuffers;

/** What the protocol is told of the process's memory; see {@link Host}. Any thread. */
@FunctionalInterface
public interface MemoryGauge {
    double pressureWith(long rowBytes);

    /** Names what a new incarnation keeps its rows and work in. */
    default void follow(OffHeapEngine engine, ThreadBuffers ofWorkers) {}

    default void reserve(long bytes) {}

    default boolean heapExhausted() {
        return false;
    }

    default long keyBytes() {
        return Long.MAX_VALUE;
    }

    default long surplusRowBytes() {
        return 0;
    }

    default long leftBytes() {
        return Long.MAX_VALUE;
    }
}
