package io.tidetable.gateway.resp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import org.jspecify.annotations.Nullable;

/** Puts the replies between two flushes into one buffer. A buffer of its own would cost a reply more than its formatting does. */
final class ReplyGatherer extends ChannelOutboundHandlerAdapter {
    /** What is gathered does not count as unread, so it must stay small. */
    private static final int MAX_BYTES = 16 << 10;

    private @Nullable ByteBuf gathered;
    private int likelyBytes;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (!(message instanceof RespWriter reply)) {
            passOn(context);
            var _ = context.write(message, promise);
            return;
        }
        if (gathered == null) gathered = context.alloc().ioBuffer(Math.max(likelyBytes, reply.sizeBytes()));
        reply.copyTo(gathered);
        if (gathered.readableBytes() >= MAX_BYTES) passOn(context);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        passOn(context);
        context.flush();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (gathered != null) gathered.release();
        gathered = null;
    }

    private void passOn(ChannelHandlerContext context) {
        ByteBuf bytes = gathered;
        if (bytes == null) return;
        gathered = null;
        likelyBytes = Math.min(2 * bytes.readableBytes(), MAX_BYTES);
        var _ = context.write(bytes, context.voidPromise());
    }
}
