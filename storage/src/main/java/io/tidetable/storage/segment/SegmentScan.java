package io.tidetable.storage.segment;

import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.storage.folder.Folder;
import io.tidetable.storage.io.FrameReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What a file of chunks holds at opening.
 *
 * @param holes whether something between its intact frames is no padding
 * @param brokenEnd whether a frame follows them that is not intact, as a crash in the middle of a write also leaves
 */
record SegmentScan(Segment segment, List<Place> places, boolean holes, boolean brokenEnd) {
    /** Opens and verifies the file. */
    static SegmentScan of(Folder folder, ChunkId.Kind kind, Segment segment) throws IOException {
        segment.open(folder.disk());
        // The last process may have died before its sync, and what is listed counts as durable.
        segment.file().sync();
        long size = segment.file().size();
        List<Place> places = new ArrayList<>();
        boolean holes = false;
        long expected = 0;
        long groupStarts = 0;
        long longestPadding = 0;
        try (var reader = new FrameReader(folder.buffers(), segment.file(), segment.marker)) {
            for (long at = 0, padding = 0; at < size; ) {
                int before = places.size();
                at = reader.scan(at, at + 1, size, frame -> places.add(Place.of(frame, kind, segment)));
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
            segment.diskBytes = size;
            segment.end = places.isEmpty() ? 0 : places.getLast().end();
            segment.frames = places.size();
            return new SegmentScan(segment, places, holes, reader.wordAt(expected) == segment.marker);
        }
    }

    boolean unreadable() {
        return places.isEmpty() && segment.diskBytes > 0;
    }
}
