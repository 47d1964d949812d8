package io.tidetable.node.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.WriteBufferWaterMark;
import io.tidetable.node.client.released.Dialect;
import io.tidetable.node.net.SparseLog;
import io.tidetable.wire.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one connection's replies into few writes. What the client leaves unread beyond a small allowance is charged
 * to a shared budget, and a connection that finds the budget spent is closed. It lives on the connection's event loop.
 */
final class ReplyWriter {
    /** Unread replies at which the connection's requests are no longer read. */
    static final WriteBufferWaterMark PAUSE = new WriteBufferWaterMark(64 << 10, 128 << 10);

    private static final SparseLog LOG = new SparseLog(ReplyWriter.class);
    private static final int WRITE_BYTES = 64 << 10;
    /** One connection may not take all of the budget. */
    private static final long UNREAD_BYTES = 64 << 20;

    private final Channel channel;
    private final Budget budget;
    private @Nullable ByteBuf gathered;
    private long charged;

    ReplyWriter(Channel channel, Budget budget) {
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
        if (channel.isWritable()) {
            var _ = channel.writeAndFlush(bytes, channel.voidPromise());
        } else charge(bytes.readableBytes(), channel.writeAndFlush(bytes));
    }

    void flushAndClose() {
        flush();
        var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    private ByteBuf buffer(int firstBytes) {
        if (gathered == null) gathered = channel.alloc().ioBuffer(firstBytes);
        return gathered;
    }

    private void charge(int size, ChannelFuture written) {
        if (charged + size > UNREAD_BYTES || !budget.tryTake(size)) {
            LOG.warn("closed the connection from {}, which does not read its replies", channel.remoteAddress());
            var _ = channel.close();
            return;
        }
        charged += size;
        var _ = written.addListener(_ -> {
            charged -= size;
            budget.giveBack(size);
        });
    }
}
