package io.tidetable.core.idempotency;

import io.tidetable.core.spi.engine.OffHeap;
import java.lang.foreign.Arena;

/** Blocks whose use after they are freed, or by another thread, throws. */
public final class CheckedBlocks implements OffHeap {
    private long usedBytes;

    @Override
    public Block allocate(long bytes) {
        Arena arena = Arena.ofConfined();
        usedBytes += bytes;
        return new Block(arena.allocate(bytes, Long.BYTES), () -> {
            arena.close();
            usedBytes -= bytes;
        });
    }

    @Override
    public long usedBytes() {
        return usedBytes;
    }
}
