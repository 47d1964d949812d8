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
    private static final int HEAD_BYTES = 33;

    static Place of(Frame frame, ChunkId.Kind kind, Segment segment) {
        var head = ByteBuffer.wrap(frame.head());
        var id = new ChunkId(
                head.getInt(), head.getLong(), kind, head.getLong(), head.getLong(), head.getInt(), head.get() != 0);
        return new Place(id, segment, frame.offset(), frame.length(), frame.payloadBytes());
    }

    static Place write(HistoryChunk chunk, Segment segment, FrameWriter writer) throws IOException {
        ChunkId id = chunk.id();
        var head = ByteBuffer.allocate(HEAD_BYTES).putInt(id.partition()).putLong(id.term());
        head.putLong(id.from()).putLong(id.to()).putInt(id.part()).put((byte) (id.last() ? 1 : 0));
        long offset = writer.offset();
        writer.write(head.array(), chunk.sections());
        return new Place(id, segment, offset, (int) (writer.offset() - offset), (int) chunk.bytes());
    }

    long end() {
        return offset + length;
    }
}
