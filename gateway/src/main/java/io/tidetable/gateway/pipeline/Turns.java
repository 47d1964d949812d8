package io.tidetable.gateway.pipeline;

import io.netty.channel.ChannelHandlerContext;

/** Counts a thread's calls, and says when their answers leave. Called on the connection's thread. */
interface Turns {
    void started();

    void flush(ChannelHandlerContext connection);
}
