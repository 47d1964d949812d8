package io.tidetable.gateway.pipeline;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.RequestMeters;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Keeps a connection past the limit short, so that its place is soon free for the next probe. */
final class ProbeDeadline extends ChannelInboundHandlerAdapter {
    private static final long REQUEST_MILLIS = 1000;
    private static final long ANSWER_MILLIS = 2 * GatewayLimits.DEADLINE.toMillis();

    private final byte[] refusal;
    private final RequestMeters meters;
    private boolean asked;

    ProbeDeadline(byte[] refusal, RequestMeters meters) {
        this.refusal = refusal;
        this.meters = meters;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        closeAfter(context, ANSWER_MILLIS, () -> {
            var _ = context.close();
        });
        closeAfter(context, REQUEST_MILLIS, () -> {
            if (asked) return;
            meters.failed(Failure.Kind.BUSY);
            var _ = context.writeAndFlush(Unpooled.wrappedBuffer(refusal));
            // Under TLS nothing is written until the client has shaken hands, which it may never do.
            var _ = context.close();
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object call) {
        asked = true;
        context.fireChannelRead(call);
    }

    private static void closeAfter(ChannelHandlerContext context, long millis, Runnable close) {
        Future<?> timer = context.executor().schedule(close, millis, TimeUnit.MILLISECONDS);
        context.channel().closeFuture().addListener(_ -> timer.cancel(false));
    }
}
