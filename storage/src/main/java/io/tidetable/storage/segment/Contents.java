package io.tidetable.storage.segment;

import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.storage.folder.Folder;
import io.tidetable.storage.io.Frame;
import io.tidetable.storage.io.FrameReader;
import io.tidetable.storage.io.FrameWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The list of a file's chunks, with which a large file ends, so that opening it need not read the rest. It is written after all
 * of them are synced. It is one frame with an empty head, which ends with the file:
 *
 * <pre>
 * first section, for each chunk: the head of its frame | offset in eights:4 | length:4 | bytes:4
 * second section:                zeros up to the end of a block | the length of this frame:4
 * </pre>
 */
final class Contents {
    private static final int ENTRY_BYTES = Place.HEAD_BYTES + 3 * Integer.BYTES;

    /** The frame without its entries and zeros. */
    private static final int FIXED_BYTES = Frame.FIXED_BYTES + 3 * Integer.BYTES;

    /** A longer list than this part of its file would save too little reading. */
    private static final int FILE_DIVISOR = 16;

    private static final int SHORT_LIST_BYTES = 64 << 10;

    private ByteBuffer entries = ByteBuffer.allocate(0);
    private boolean tooLong;

    void add(Place place) {
        tooLong |= entries.position() > Math.max(SHORT_LIST_BYTES, place.end() / FILE_DIVISOR);
        if (tooLong) return;
        if (entries.remaining() < ENTRY_BYTES)
            entries = ByteBuffer.allocate(2 * entries.capacity() + ENTRY_BYTES).put(entries.flip());
        Place.putHead(place.id(), entries);
        entries.putInt((int) (place.offset() / Frame.ALIGNMENT));
        entries.putInt(place.length()).putInt(place.bytes());
    }

    boolean isComplete() {
        return !tooLong;
    }

    /** The least that it adds to the file. */
    int bytes() {
        return FIXED_BYTES + entries.position();
    }

    /** Call at the start of a group, which it fills. */
    void write(FrameWriter frames, int blockBytes) throws IOException {
        int length = (int) Frame.roundUp(bytes(), blockBytes);
        var last = ByteBuffer.allocate(length - bytes() + Integer.BYTES);
        last.putInt(last.capacity() - Integer.BYTES, length);
        frames.write(new byte[0], List.of(Arrays.copyOf(entries.array(), entries.position()), last.array()));
    }

    static boolean isList(Frame frame) {
        return frame.head().length == 0;
    }

    /** Empty if the file, which has that size, does not end with an intact list. */
    static Optional<List<Place>> read(Folder folder, ChunkId.Kind kind, Segment segment, long size) throws IOException {
        if (size < FIXED_BYTES) return Optional.empty();
        try (var reader = new FrameReader(folder.buffers(), segment.file(), segment.marker)) {
            long length = reader.lastWord(size) >> Integer.SIZE;
            Frame frame = length < FIXED_BYTES || length > size ? null : reader.read(size - length, size);
            if (frame == null || !isList(frame)) return Optional.empty();
            List<Place> places = new ArrayList<>();
            for (var in = ByteBuffer.wrap(frame.sections().getFirst()); in.hasRemaining(); )
                places.add(new Place(
                        Place.takeHead(in, kind),
                        segment,
                        Integer.toUnsignedLong(in.getInt()) * Frame.ALIGNMENT,
                        in.getInt(),
                        in.getInt()));
            return Optional.of(places);
        }
    }
}
