package io.tidetable.core.spi;

import io.netty.buffer.ByteBuf;

/** Takes updates from a network thread as the bytes that arrived. */
public interface UpdateIntake {
    /**
     * Copies in a request that has passed {@link io.tidetable.wire.frame.UpdateFrame#isOne}. The caller gets one reply, from another
     * thread. Any thread.
     *
     * @return false if the request must be decoded and handled as any other
     */
    boolean offer(ByteBuf in, int at, int length, Caller caller);
}
