package io.tidetable.node.link;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;

/** Socket and buffer settings of connections between nodes. */
final class LinkSockets {
    private static final int READ_BYTES = 256 << 10;

    private LinkSockets() {}

    static void configure(Channel channel) {
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 2048, READ_BYTES));
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        // A failed write must not close the connection before what has arrived on it is read. Two nodes that both have
        // much to send would otherwise make no progress over connections that break early.
        channel.config().setAutoClose(false);
    }
}
