package io.tidetable.node.link;

import io.netty.buffer.ByteBuf;
import io.tidetable.core.message.Envelope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sender's end of a lane's bytes, which are numbered from 0 across all connections. A buffer holds whole messages,
 * and is kept until all of it is acknowledged, so the receiver may go back to the start of an unfinished message.
 */
final class SendWindow {
    /** How much may be on its way. Later messages wait unencoded, and take no buffers. */
    private static final int WINDOW_BYTES = 8 << 20;

    private final Supplier<@Nullable Envelope> source;
    private final Deque<ByteBuf> written = new ArrayDeque<>();
    /** The first one's reader index is at {@link #sent}. */
    private final Deque<ByteBuf> unwritten = new ArrayDeque<>();

    private long keptFrom;
    private long acknowledged;
    private long sent;

    SendWindow(Supplier<@Nullable Envelope> source) {
        this.source = source;
    }

    /** The next bytes to write, or null if there are none or the window is full. */
    @Nullable
    ByteBuf next() {
        int room = (int) (WINDOW_BYTES - (sent - acknowledged));
        if (room <= 0) return null;
        ByteBuf buffer = unwritten.isEmpty() ? Frames.encode(source) : unwritten.removeFirst();
        if (buffer == null) return null;
        ByteBuf slice = buffer.readRetainedSlice(Math.min(room, buffer.readableBytes()));
        sent += slice.readableBytes();
        if (buffer.isReadable()) unwritten.addFirst(buffer);
        else written.addLast(buffer);
        return slice;
    }

    /** @return whether that is news */
    boolean acknowledge(long received) {
        if (received <= acknowledged) return false;
        acknowledged = received;
        release(written);
        return true;
    }

    /**
     * Goes on, for a new connection, from where the receiver is.
     *
     * @return whether that is further than was known
     */
    boolean resume(long received) {
        boolean news = received > acknowledged;
        if (received < keptFrom) throw new IllegalStateException("the receiver lost bytes that it had acknowledged");
        while (!written.isEmpty()) unwritten.addFirst(written.removeLast());
        acknowledged = sent = received;
        release(unwritten);
        for (ByteBuf buffer : unwritten) buffer.readerIndex(0);
        if (received > keptFrom) unwritten.getFirst().readerIndex((int) (received - keptFrom));
        return news;
    }

    boolean isEmpty() {
        return written.isEmpty() && unwritten.isEmpty();
    }

    void close() {
        acknowledged = Long.MAX_VALUE;
        release(written);
        release(unwritten);
    }

    private void release(Deque<ByteBuf> buffers) {
        while (!buffers.isEmpty() && keptFrom + buffers.getFirst().writerIndex() <= acknowledged) {
            keptFrom += buffers.getFirst().writerIndex();
            buffers.removeFirst().release();
        }
    }
}
