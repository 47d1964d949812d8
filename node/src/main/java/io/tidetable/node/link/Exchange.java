package io.tidetable.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.MalformedException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries the messages of a {@link Handshake}, each behind a two-byte length. Any surprise closes the connection. */
final class Exchange extends ByteToMessageDecoder {
    private static final int MAX_BYTES = 2048;

    private final Channel channel;
    private final Consumer<Throwable> onFailure;
    private @Nullable Consumer<ByteBuf> expected;

    Exchange(Channel channel, Consumer<Throwable> onFailure) {
        this.channel = channel;
        this.onFailure = onFailure;
    }

    <T> ChannelFuture send(Codec<T> codec, T message) {
        ByteBuf out = channel.alloc().ioBuffer().writeShort(codec.size(message));
        codec.write(out, message);
        return channel.writeAndFlush(out);
    }

    <T> void expect(Codec<T> codec, Consumer<T> then) {
        expected = frame -> then.accept(codec.read(frame));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (in.readableBytes() < Short.BYTES) return;
        int length = in.getUnsignedShort(in.readerIndex());
        Consumer<ByteBuf> reader = expected;
        if (reader == null || length > MAX_BYTES) throw new MalformedException("not a node's handshake");
        if (in.readableBytes() < Short.BYTES + length) return;
        expected = null;
        reader.accept(in.skipBytes(Short.BYTES).readSlice(length));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        onFailure.accept(cause);
        var _ = context.close();
    }
}
