package io.tidetable.storage;

import io.tidetable.core.port.Piece;
import io.tidetable.core.port.PieceId;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Where a piece lies. The head of its frame is
 *
 * <pre>
 * partition:4 | term:8 | from:8 | to:8 | part:4 | last:1
 * </pre>
 *
 * @param length of the frame
 * @param bytes of the piece's sections
 */
record Place(PieceId id, Segment segment, long offset, int length, int bytes) {
    private static final int HEAD_BYTES = 33;

    static Place of(Frame frame, PieceId.Kind kind, Segment segment) {
        var head = ByteBuffer.wrap(frame.head());
        var id = new PieceId(
                head.getInt(), head.getLong(), kind, head.getLong(), head.getLong(), head.getInt(), head.get() != 0);
        return new Place(id, segment, frame.offset(), frame.length(), frame.payloadBytes());
    }

    static Place write(Piece piece, Segment segment, FrameWriter writer) throws IOException {
        PieceId id = piece.id();
        var head = ByteBuffer.allocate(HEAD_BYTES).putInt(id.partition()).putLong(id.term());
        head.putLong(id.from()).putLong(id.to()).putInt(id.part()).put((byte) (id.last() ? 1 : 0));
        long offset = writer.offset();
        writer.write(head.array(), piece.sections());
        return new Place(id, segment, offset, (int) (writer.offset() - offset), (int) piece.bytes());
    }

    long end() {
        return offset + length;
    }
}
