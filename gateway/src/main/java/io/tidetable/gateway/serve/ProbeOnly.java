package io.tidetable.gateway.serve;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;

/** Serves a connection past the limit: it answers a {@link Protocol.Probe}, refuses anything else, and closes. */
final class ProbeOnly extends SimpleChannelInboundHandler<ByteBuf> {
    private static final long PATIENCE_MILLIS = 1000;

    private final Protocol.Probe probe;
    private final byte[] refusal;
    private String received = "";
    private boolean answered;

    ProbeOnly(Protocol.Probe probe, byte[] refusal) {
        this.probe = probe;
        this.refusal = refusal;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        Runnable giveUp = () -> {
            answer(context, refusal);
            // Under TLS nothing is written until the client has shaken hands, which it may never do.
            var _ = context.close();
        };
        var _ = context.executor().schedule(giveUp, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        if (answered) return;
        received += bytes.toString(StandardCharsets.ISO_8859_1);
        if (received.startsWith(probe.start())) answer(context, probe.answer());
        else if (!probe.start().startsWith(received)) answer(context, refusal);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    private void answer(ChannelHandlerContext context, byte[] bytes) {
        if (!answered) context.writeAndFlush(Unpooled.wrappedBuffer(bytes)).addListener(ChannelFutureListener.CLOSE);
        answered = true;
    }
}
