package io.tidetable.node.port;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * One event loop's buffers for small packets. Taking a buffer from Netty's pool and returning it costs as much as a read does, since
 * the pool hands out the buffer that has been idle longest. These are used again at once, while they are in the cache.
 */
final class PacketBuffers {
    static final int BYTES = 2048;

    /** One for each connection that a batch of reads may answer. */
    private static final int MOST_SPARES = 64;

    private final Deque<ByteBuf> spares = new ArrayDeque<>();

    /** An empty buffer with room for so many bytes. */
    ByteBuf take(ByteBufAllocator pool, int bytes) {
        if (bytes > BYTES) return pool.ioBuffer(bytes);
        for (ByteBuf spare; (spare = spares.pollLast()) != null; spare.release()) {
            if (spare.refCnt() == 1) return spare.clear();
        }
        return pool.ioBuffer(BYTES);
    }

    /** Call before a buffer is handed to Netty. It is used again if Netty has released it by the next {@link #take}. */
    ByteBuf keep(ByteBuf buffer) {
        if (buffer.capacity() == BYTES && spares.size() < MOST_SPARES) spares.addLast(buffer.retain());
        return buffer;
    }

    void release() {
        while (!spares.isEmpty()) spares.removeLast().release();
    }
}
