package io.tidetable.gateway.serve;

import io.netty.channel.ChannelHandlerContext;

/** A reply, ready to be written. */
@FunctionalInterface
public interface Answer {
    /** Writes without flushing, on the connection's thread. */
    void write(ChannelHandlerContext context);

    /** An answer that must not follow one of a later epoch on its connection. */
    record AtEpoch(long epoch, Answer answer) implements Answer {
        @Override
        public void write(ChannelHandlerContext context) {
            answer.write(context);
        }
    }
}
