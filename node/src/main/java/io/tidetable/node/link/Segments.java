package io.tidetable.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelOutputShutdownException;
import java.nio.channels.ClosedChannelException;

/**
 * Reads one connection after its handshake. Each side writes segments, so an acknowledgement rides on whatever goes the
 * other way. One that must go alone is a segment with no bytes.
 *
 * <pre>
 * how many of the peer's bytes have arrived: 8 | position of these bytes in the link: 8 | their length: 4 | the bytes
 * </pre>
 */
final class Segments extends ChannelInboundHandlerAdapter {
    static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

    interface Listener {
        void acknowledged(long received);

        /** Gets a segment's bytes as they come, in any number of parts. It must retain those that it keeps. */
        void arrived(long position, ByteBuf bytes);
    }

    private final Listener listener;
    private final ByteBuf header = Unpooled.buffer(HEADER_BYTES, HEADER_BYTES);
    private long position;
    private int left;

    Segments(Listener listener) {
        this.listener = listener;
    }

    /** Fills in the room at the buffer's start. */
    static ByteBuf stamp(ByteBuf segment, long received, long position, int length) {
        return segment.setLong(0, received).setLong(Long.BYTES, position).setInt(2 * Long.BYTES, length);
    }

    /** A header in a buffer of its own. */
    static ByteBuf header(long received, long position, int length) {
        ByteBuf header = ByteBufAllocator.DEFAULT.directBuffer(HEADER_BYTES).writerIndex(HEADER_BYTES);
        return stamp(header, received, position, length);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf in = (ByteBuf) message;
        try {
            while (in.isReadable() && context.channel().isOpen()) {
                if (left > 0) readBytes(in);
                else readHeader(in);
            }
        } finally {
            in.release();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // After a failed write, the reading goes on until it meets the break too.
        if (cause instanceof ChannelOutputShutdownException || cause instanceof ClosedChannelException) return;
        var _ = context.close();
    }

    private void readHeader(ByteBuf in) {
        header.writeBytes(in, Math.min(in.readableBytes(), header.writableBytes()));
        if (header.isWritable()) return;
        long received = header.readLong();
        position = header.readLong();
        left = header.readInt();
        header.clear();
        listener.acknowledged(received);
    }

    private void readBytes(ByteBuf in) {
        int length = Math.min(left, in.readableBytes());
        listener.arrived(position, in.readSlice(length));
        position += length;
        left -= length;
    }
}
