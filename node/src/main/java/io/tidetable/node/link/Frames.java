package io.tidetable.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.tidetable.core.message.Envelope;
import io.tidetable.wire.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A link's bytes are messages, each behind a four-byte length. */
final class Frames {
    static final int MAX_BYTES = 512 << 20;
    private static final int BATCH_BYTES = 128 << 10;

    /**
     * An epoch's blocks and lineage come in a burst, for which the usual pool would map, zero and unmap chunks in each epoch. This
     * pool keeps its first chunk. A node that never sends a full batch does not load this class, and so has no such chunk.
     */
    private static final class LargeBuffers {
        private static final int PAGE_BYTES = 8 << 10;
        /** A chunk has 2^11 pages, which is 16 MiB. */
        private static final int CHUNK_ORDER = 11;

        static final ByteBufAllocator POOL =
                new PooledByteBufAllocator(true, 0, 1, PAGE_BYTES, CHUNK_ORDER, 0, 0, false);

        /** Netty frees a chunk that is empty, so this is never released. */
        @SuppressWarnings("UnusedVariable")
        private static final ByteBuf ANCHOR = POOL.directBuffer(1);
    }

    private Frames() {}

    /** Takes messages until there are no more or enough, and encodes them into one buffer, after room for a segment's header. */
    static @Nullable ByteBuf encode(Supplier<@Nullable Envelope> source) {
        List<Envelope> batch = new ArrayList<>();
        int bytes = 0;
        while (bytes < BATCH_BYTES) {
            Envelope message = source.get();
            if (message == null) break;
            bytes += Integer.BYTES + checked(Envelope.CODEC.size(message));
            batch.add(message);
        }
        if (batch.isEmpty()) return null;
        ByteBuf out = (bytes < BATCH_BYTES ? ByteBufAllocator.DEFAULT : LargeBuffers.POOL)
                .directBuffer(Segments.HEADER_BYTES + bytes)
                .writerIndex(Segments.HEADER_BYTES);
        for (Envelope message : batch) {
            int start = out.writerIndex();
            Envelope.CODEC.write(out.writeInt(0), message);
            out.setInt(start, out.writerIndex() - start - Integer.BYTES);
        }
        return out;
    }

    /** Reads one message, if all of it is there. */
    static @Nullable Envelope decode(ByteBuf in) {
        if (in.readableBytes() < Integer.BYTES) return null;
        int length = checked(in.getInt(in.readerIndex()));
        if (in.readableBytes() - Integer.BYTES < length) return null;
        return Envelope.CODEC.read(in.skipBytes(Integer.BYTES).readSlice(length));
    }

    private static int checked(int length) {
        if (length < 0 || length > MAX_BYTES)
            throw new MalformedException(
                    "a message between nodes holds at most " + MAX_BYTES + " bytes, not " + length);
        return length;
    }
}
