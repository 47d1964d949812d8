package io.tidetable.system.support;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.concurrent.CompletableFuture;

/** A client's connection on which a large write, and all after it, waits for the end of the jam. */
public final class JammedChannel extends NioSocketChannel {
    public static final int LARGE_BYTES = 10_000;

    public static volatile CompletableFuture<Void> jam = CompletableFuture.completedFuture(null);

    private CompletableFuture<?> behind = CompletableFuture.completedFuture(null);

    public JammedChannel() {
        pipeline().addLast(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                if (((ByteBuf) message).readableBytes() >= LARGE_BYTES) behind = behind.thenCompose(_ -> jam);
                behind = behind.thenRunAsync(
                        () -> {
                            var _ = context.writeAndFlush(message, promise);
                        },
                        context.executor());
            }
        });
    }
}
