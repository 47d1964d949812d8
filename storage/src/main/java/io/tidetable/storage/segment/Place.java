package io.tidetable.storage.segment;

import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.storage.io.Frame;
import io.tidetable.storage.io.FrameWriter;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Where a chunk lies. The head of its frame is
 *
 * <pre>
 * partition:4 | term:8 | from:8 | to:8 | part:4 | last:1
 * </pre>
 *
 * @param length of the frame
 * @param bytes of the chunk's sections
 */
public record Place(ChunkId id, Segment segment, long offset, int length, int bytes) {
    static final int HEAD_BYTES = 33;

    static Place of(Frame frame, ChunkId.Kind kind, Segment segment) {
        ChunkId id = takeHead(ByteBuffer.wrap(frame.head()), kind);
        return new Place(id, segment, frame.offset(), frame.length(), frame.payloadBytes());
    }

    static Place write(HistoryChunk chunk, Segment segment, FrameWriter writer) throws IOException {
        var head = ByteBuffer.allocate(HEAD_BYTES);
        putHead(chunk.id(), head);
        long offset = writer.offset();
        writer.write(head.array(), chunk.sections());
        return new Place(chunk.id(), segment, offset, (int) (writer.offset() - offset), (int) chunk.bytes());
    }

    static ChunkId takeHead(ByteBuffer in, ChunkId.Kind kind) {
        return new ChunkId(in.getInt(), in.getLong(), kind, in.getLong(), in.getLong(), in.getInt(), in.get() != 0);
    }

    static void putHead(ChunkId id, ByteBuffer out) {
        out.putInt(id.partition()).putLong(id.term());
        out.putLong(id.from()).putLong(id.to()).putInt(id.part()).put((byte) (id.last() ? 1 : 0));
    }

    long end() {
        return offset + length;
    }
}
