package io.tidetable.core.spi.engine;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A stretch of a snapshot of the control state. The state holds jars and streams, so it can outgrow any one message.
 *
 * @param length that of the whole snapshot
 */
public record SnapshotPart(int length, int offset, byte[] bytes) {
    /** At least one part, in order. */
    public static List<SnapshotPart> cut(byte[] snapshot, int partBytes) {
        List<SnapshotPart> parts = new ArrayList<>();
        int offset = 0;
        do {
            int end = offset + Math.min(partBytes, snapshot.length - offset);
            parts.add(new SnapshotPart(snapshot.length, offset, Arrays.copyOfRange(snapshot, offset, end)));
            offset = end;
        } while (offset < snapshot.length);
        return parts;
    }

    /** Puts one snapshot together again. A part that comes twice or out of turn is ignored. */
    public static final class Joiner {
        private ByteBuffer joined = ByteBuffer.allocate(0);

        /** Returns the snapshot, if this part completes it. */
        public Optional<byte[]> add(SnapshotPart part) {
            if (part.offset != joined.position()) return Optional.empty();
            if (part.offset == 0) joined = ByteBuffer.allocate(part.length);
            if (joined.put(part.bytes).hasRemaining()) return Optional.empty();
            byte[] snapshot = joined.array();
            joined = ByteBuffer.allocate(0);
            return Optional.of(snapshot);
        }
    }
}
