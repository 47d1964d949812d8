package io.tidetable.storage.segment;

import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.storage.folder.Folder;
import io.tidetable.storage.io.FrameReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What a file of chunks holds at opening.
 *
 * @param holes whether something between its intact frames is no padding
 * @param brokenEnd whether a frame follows them that is not intact, as a crash in the middle of a write also leaves
 */
record SegmentScan(Segment segment, List<Place> places, boolean holes, boolean brokenEnd) {
    /** Opens the file, and verifies it unless it lists its {@link Contents}. */
    static SegmentScan of(Folder folder, ChunkId.Kind kind, Segment segment) throws IOException {
        segment.open(folder.disk());
        // The last process may have died before its sync, and what is listed counts as durable.
        segment.file().sync();
        long size = segment.file().size();
        Optional<List<Place>> listed = Contents.read(folder, kind, segment, size);
        SegmentScan found = listed.isPresent()
                ? new SegmentScan(segment, listed.get(), false, false)
                : verify(folder, kind, segment, size);
        segment.unverified = listed.isPresent();
        segment.diskBytes = size;
        segment.end = found.places.isEmpty() ? 0 : found.places.getLast().end();
        segment.frames = found.places.size();
        return found;
    }

    private static SegmentScan verify(Folder folder, ChunkId.Kind kind, Segment segment, long size) throws IOException {
        List<Place> places = new ArrayList<>();
        var list = new AtomicLong(-1);
        boolean holes = false;
        long expected = 0;
        long groupStarts = 0;
        long longestPadding = 0;
        try (var reader = new FrameReader(folder.buffers(), segment.file(), segment.marker)) {
            for (long at = 0, padding = 0; at < size; ) {
                int before = places.size();
                at = reader.scan(at, at + 1, size, frame -> {
                    if (Contents.isList(frame)) list.set(frame.offset());
                    else places.add(Place.of(frame, kind, segment));
                });
                if (places.size() == before) continue;
                holes |= places.getLast().offset() != expected;
                if (padding > 0) groupStarts |= expected;
                longestPadding = Math.max(longestPadding, padding);
                expected = reader.skipZeros(at);
                padding = expected - at;
                at = expected;
            }
            // A whole block of zeros is no padding, but a lost write.
            holes |= longestPadding > 0
                    && longestPadding >= folder.blockSizes().ofFileAlignedTo(Long.lowestOneBit(groupStarts));
            holes |= list.get() > expected;
            return new SegmentScan(segment, places, holes, list.get() < 0 && reader.wordAt(expected) == segment.marker);
        }
    }

    boolean unreadable() {
        return places.isEmpty() && segment.diskBytes > 0;
    }
}
