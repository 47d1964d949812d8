package io.tidetable.storage.segment;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the segments that hold live chunks, and counts their live bytes. The index can then name a segment by a number, and
 * so has no references for the collector to follow.
 */
final class SegmentSlots {
    private final List<@Nullable Segment> slots = new ArrayList<>();

    Segment get(int slot) {
        return Objects.requireNonNull(slots.get(slot));
    }

    /** Counts a frame as live, and returns the slot of its segment. */
    int add(Segment segment, int frameBytes) {
        if (segment.liveBytes == 0) {
            if (!slots.contains(null)) slots.add(null);
            segment.slot = slots.indexOf(null);
            slots.set(segment.slot, segment);
        }
        segment.liveBytes += frameBytes;
        return segment.slot;
    }

    void remove(int slot, int frameBytes) {
        Segment segment = get(slot);
        segment.liveBytes -= frameBytes;
        if (segment.liveBytes == 0) slots.set(slot, null);
    }
}
