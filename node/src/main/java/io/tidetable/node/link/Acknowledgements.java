package io.tidetable.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.function.LongConsumer;

/** Reads the counts of received bytes that come back on a dialled connection. */
final class Acknowledgements extends ByteToMessageDecoder {
    private final LongConsumer listener;

    Acknowledgements(LongConsumer listener) {
        this.listener = listener;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (in.readableBytes() >= Long.BYTES) listener.accept(in.readLong());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }
}
