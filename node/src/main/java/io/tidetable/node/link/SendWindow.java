package io.tidetable.node.link;

import static io.tidetable.node.link.Segments.HEADER_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.tidetable.core.message.Envelope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sender's end of a link's bytes, which are numbered from 0 across all connections. A batch holds whole messages,
 * and is kept until all of it is acknowledged, so the receiver may go back to the start of an unfinished message.
 */
final class SendWindow {
    /** How much may be on its way. Later messages wait unencoded, and take no buffers. */
    private static final int WINDOW_BYTES = 8 << 20;

    /** @param buffer as {@link Frames#encode} made it */
    private record Batch(long from, long to, ByteBuf buffer) {}

    private final Supplier<@Nullable Envelope> source;
    private final Deque<Batch> written = new ArrayDeque<>();
    /** The first one holds the byte at {@link #sent}. */
    private final Deque<Batch> unwritten = new ArrayDeque<>();

    private long acknowledged;
    private long sent;
    private long encoded;

    SendWindow(Supplier<@Nullable Envelope> source) {
        this.source = source;
    }

    /**
     * Writes the next segment, and does not flush.
     *
     * @param received the acknowledgement that it carries
     * @return false if there is nothing to write, or the window is full
     */
    boolean writeNext(Channel channel, long received) {
        long room = WINDOW_BYTES - (sent - acknowledged);
        if (room <= 0) return false;
        boolean fresh = unwritten.isEmpty();
        Batch batch = fresh ? encode() : unwritten.removeFirst();
        if (batch == null) return false;
        int length = (int) Math.min(room, batch.to - sent);
        if (fresh) {
            write(
                    channel,
                    Segments.stamp(batch.buffer, received, sent, length).retainedSlice(0, HEADER_BYTES + length));
        } else {
            write(channel, Segments.header(received, sent, length));
            write(channel, batch.buffer.retainedSlice(HEADER_BYTES + (int) (sent - batch.from), length));
        }
        sent += length;
        if (sent < batch.to) unwritten.addFirst(batch);
        else written.addLast(batch);
        return true;
    }

    /** @return whether that is news */
    boolean acknowledge(long received) {
        if (received <= acknowledged) return false;
        if (received > sent) return resume(received);
        acknowledged = received;
        release(written);
        return true;
    }

    /**
     * Goes on, for a new connection, from where the receiver was during its handshake. The old connection may have
     * acknowledged more since then.
     *
     * @return whether that is further than was known
     */
    boolean resume(long received) {
        boolean news = received > acknowledged;
        while (!written.isEmpty()) unwritten.addFirst(written.removeLast());
        acknowledged = sent = Math.max(received, unwritten.isEmpty() ? encoded : unwritten.getFirst().from);
        release(unwritten);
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

    private @Nullable Batch encode() {
        ByteBuf buffer = Frames.encode(source);
        if (buffer == null) return null;
        long from = encoded;
        encoded += buffer.readableBytes() - HEADER_BYTES;
        return new Batch(from, encoded, buffer);
    }

    private static void write(Channel channel, ByteBuf bytes) {
        var _ = channel.write(bytes, channel.voidPromise());
    }

    private void release(Deque<Batch> batches) {
        while (!batches.isEmpty() && batches.getFirst().to <= acknowledged)
            batches.removeFirst().buffer.release();
    }
}
