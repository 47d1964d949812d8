package io.tidetable.node.port;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives one accepted connection the buffers that it reads into. Netty keeps the allocator that a connection had at its first read,
 * which is before a client can be told from a peer. A buffer never shrinks to the usual packet, since filling it would cost another
 * system call.
 */
@SuppressWarnings("deprecation") // Netty's allocators still give and take the older kind of handle.
public final class ReadBuffers extends AdaptiveRecvByteBufAllocator {
    private static final int PEER_READ_BYTES = 256 << 10;

    /** As for a socket's own allocator. Any other reads one buffer a turn, and leaves the rest of a packet waiting. */
    private static final int READS_PER_TURN = 16;

    private final class Reusing extends DelegatingHandle implements ExtendedHandle {
        Reusing(Handle sizer) {
            super(sizer);
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator pool) {
            if (ofClients == null) return super.allocate(pool);
            return ofClients.keep(ofClients.take(pool, Math.min(guess(), ClientPort.MAX_READ_BYTES)));
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
            return ((ExtendedHandle) delegate()).continueReading(mayHaveMore);
        }
    }

    private @Nullable PacketBuffers ofClients;

    public ReadBuffers() {
        super(PacketBuffers.BYTES, PacketBuffers.BYTES, PEER_READ_BYTES);
        maxMessagesPerRead(READS_PER_TURN);
    }

    /** Call once the connection has turned out to be a client's, with the buffers of its loop. */
    void serveClient(PacketBuffers buffers) {
        ofClients = buffers;
    }

    @Override
    public Handle newHandle() {
        return new Reusing(super.newHandle());
    }
}
