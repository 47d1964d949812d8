package io.tidetable.gateway.serve;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayDeque;

/**
 * Feeds a decoder in small slices, and stops at once when paused. One socket read can hold thousands of tiny requests,
 * which take far more memory once decoded.
 */
final class Intake extends ChannelDuplexHandler {
    private static final int SLICE_BYTES = 2048;

    private final ArrayDeque<ByteBuf> held = new ArrayDeque<>();
    private boolean paused;
    private boolean feeding;

    /** The socket has given its last byte. With epoll, to read it again would close it, with answers still to be sent. */
    private boolean inputEnded;

    private boolean endPassedOn;

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        held.add((ByteBuf) bytes);
        feed(context);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            feed(context);
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    /** Decoders ask for more whenever they lack a whole message, paused or not. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (!paused && !inputEnded) context.read();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        held.forEach(ByteBuf::release);
        held.clear();
    }

    void setPaused(ChannelHandlerContext context, boolean pause) {
        if (paused == pause) return;
        paused = pause;
        feed(context);
    }

    private void feed(ChannelHandlerContext context) {
        if (feeding) return;
        feeding = true;
        while (!paused && !held.isEmpty()) {
            ByteBuf first = held.getFirst();
            context.fireChannelRead(
                    first.readableBytes() > SLICE_BYTES ? first.readRetainedSlice(SLICE_BYTES) : held.removeFirst());
        }
        feeding = false;
        if (!inputEnded) context.channel().config().setAutoRead(!paused);
        else if (held.isEmpty() && !endPassedOn) {
            endPassedOn = true;
            context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        }
    }
}
