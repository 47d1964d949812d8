package io.tidetable.node.port;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PacketBuffersTest {
    private final UnpooledByteBufAllocator pool = new UnpooledByteBufAllocator(true);
    private final PacketBuffers buffers = new PacketBuffers();

    @AfterEach
    void nothingIsLeft() {
        buffers.release();
        assertThat(pool.metric().usedDirectMemory() + pool.metric().usedHeapMemory())
                .isZero();
    }

    @Test
    void aBufferIsUsedAgainOnlyOnceNettyHasReleasedIt() {
        ByteBuf unsent = buffers.keep(buffers.take(pool, 10).writeByte(7));
        ByteBuf sent = buffers.keep(buffers.take(pool, 10).writeByte(8));
        sent.release();

        ByteBuf again = buffers.take(pool, 10);

        assertThat(again).isSameAs(sent);
        assertThat(again.isReadable()).isFalse();
        assertThat(unsent.readByte()).isEqualTo((byte) 7);
        unsent.release();
        buffers.keep(again).release();
    }

    @Test
    void aBufferThatHasGrownIsNotKept() {
        assertThat(buffers.keep(buffers.take(pool, 10).writeZero(100_000)).release())
                .isTrue();
    }
}
