package io.tidetable.gateway.limits;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;

/** Holds a TLS connection's first bytes until {@link FairShares} has room for their handshake, which costs about what a slice does. */
public final class HandshakeWait extends ChannelInboundHandlerAdapter {
    private final FairShares.Share share;
    private final Queue<Object> held = new ArrayDeque<>(1);

    public HandshakeWait(FairShares.Share share) {
        this.share = share;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        held.add(bytes);
        passOn(context);
    }

    /** The TLS handler would ask for more bytes. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        while (!held.isEmpty()) ReferenceCountUtil.release(held.remove());
    }

    private void passOn(ChannelHandlerContext context) {
        if (context.isRemoved()) return;
        boolean admitted = share.take(() -> passOn(context));
        context.channel().config().setAutoRead(admitted);
        if (!admitted) return;
        while (!held.isEmpty()) context.fireChannelRead(held.remove());
        context.fireChannelReadComplete();
        if (!context.isRemoved()) context.pipeline().remove(this);
    }
}
