package io.tidetable.node.port;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.WriteBufferWaterMark;
import io.tidetable.wire.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one connection's replies into few writes. Whatever the socket does not take at once counts against the node's
 * {@link ReplyBudget}. It lives on the connection's event loop.
 */
final class ReplyWriter {
    /** Unread replies at which the connection's requests are no longer read. */
    static final WriteBufferWaterMark PAUSE = new WriteBufferWaterMark(64 << 10, 128 << 10);

    private static final int WRITE_BYTES = 64 << 10;
    /** One connection may not take all of the budget. */
    private static final long UNREAD_BYTES = 64 << 20;

    private final Channel channel;
    private final ReplyBudget budget;
    private final PacketBuffers buffers;
    private @Nullable ByteBuf gathered;
    private long unreadBytes;

    ReplyWriter(Channel channel, ReplyBudget budget, PacketBuffers buffers) {
        this.buffers = buffers;
        this.channel = channel;
        this.budget = budget;
    }

    void add(Reply reply, Dialect dialect) {
        if (!channel.isActive()) return;
        ByteBuf out = buffer(1024);
        int start = out.writerIndex();
        dialect.write(out.writeInt(0), reply);
        out.setInt(start, out.writerIndex() - start - Integer.BYTES);
        if (out.writerIndex() >= WRITE_BYTES) flush();
    }

    void add(byte[] frames, int start, int end) {
        if (!channel.isActive()) return;
        ByteBuf out = buffer(Math.max(1024, end - start)).writeBytes(frames, start, end - start);
        if (out.writerIndex() >= WRITE_BYTES) flush();
    }

    void flush() {
        ByteBuf bytes = gathered;
        if (bytes == null) return;
        gathered = null;
        int size = bytes.readableBytes();
        int capacity = bytes.capacity();
        ChannelFuture written = channel.writeAndFlush(buffers.keep(bytes));
        if (!written.isDone()) hold(size, capacity, written);
    }

    void flushAndClose() {
        flush();
        var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    private ByteBuf buffer(int firstBytes) {
        if (gathered == null) gathered = buffers.take(channel.alloc(), firstBytes);
        return gathered;
    }

    private void hold(int size, int capacity, ChannelFuture written) {
        unreadBytes += size;
        budget.hold(channel, capacity);
        var _ = written.addListener(_ -> {
            unreadBytes -= size;
            budget.release(channel, capacity);
        });
        if (unreadBytes > UNREAD_BYTES) ReplyBudget.hangUp(channel);
    }
}
