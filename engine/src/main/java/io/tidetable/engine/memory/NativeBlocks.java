package io.tidetable.engine.memory;

import io.tidetable.core.spi.engine.OffHeap;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Blocks from the C library. Closing a shared arena would wait for every thread, and an automatic one frees too late. */
public final class NativeBlocks implements OffHeap {
    private static final int ALIGNMENT = 16;

    private final AtomicLong usedBytes = new AtomicLong();

    @Override
    public Block allocate(long bytes) {
        long rounded = Math.ceilDiv(bytes, ALIGNMENT) * ALIGNMENT;
        long address = Libc.allocate(ALIGNMENT, rounded);
        usedBytes.addAndGet(rounded);
        var freed = new AtomicBoolean();
        Runnable free = () -> {
            if (freed.getAndSet(true)) return;
            Libc.free(address);
            usedBytes.addAndGet(-rounded);
        };
        MemorySegment segment = MemorySegment.ofAddress(address).reinterpret(bytes, Arena.ofAuto(), _ -> free.run());
        return new Block(segment.fill((byte) 0), free);
    }

    @Override
    public long usedBytes() {
        return usedBytes.get();
    }
}
