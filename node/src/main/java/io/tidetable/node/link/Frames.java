package io.tidetable.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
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
        ByteBuf out = ByteBufAllocator.DEFAULT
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
