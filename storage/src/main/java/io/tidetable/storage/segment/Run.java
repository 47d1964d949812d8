package io.tidetable.storage.segment;

import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.storage.io.Buffers;
import io.tidetable.storage.io.Frame;
import io.tidetable.storage.io.FrameReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Chunks that lie so close together in one file that they are read in one go. */
record Run(List<Place> places) {
    /** A gap of up to this part of a step costs less to read than another request does. */
    private static final int GAP_DIVISOR = 32;

    /** Runs of about a step at most, unless one chunk is longer. */
    static List<Run> merge(Collection<Place> places, int stepBytes) {
        List<Place> sorted = new ArrayList<>(places);
        sorted.sort(Comparator.comparing((Place place) -> place.segment().name).thenComparingLong(Place::offset));
        List<Run> runs = new ArrayList<>();
        for (Place place : sorted) {
            if (runs.isEmpty() || !runs.getLast().reaches(place, stepBytes)) runs.add(new Run(new ArrayList<>()));
            runs.getLast().places.add(place);
        }
        return runs;
    }

    private boolean reaches(Place next, int stepBytes) {
        return next.segment().equals(segment())
                && next.offset() - places.getLast().end() <= stepBytes / GAP_DIVISOR
                && next.end() - places.getFirst().offset() <= stepBytes;
    }

    Segment segment() {
        return places.getFirst().segment();
    }

    long bytes() {
        return places.getLast().end() - places.getFirst().offset();
    }

    /** Leaves out the chunks that are damaged. */
    void read(Buffers buffers, Map<Place, HistoryChunk> into) throws IOException {
        try (var reader = new FrameReader(buffers, segment().file(), segment().marker)) {
            for (Place place : places) {
                Frame frame = reader.read(place.offset(), places.getLast().end());
                if (frame != null
                        && Place.of(frame, place.id().kind(), segment()).equals(place)) {
                    into.put(place, new HistoryChunk(place.id(), frame.sections()));
                }
            }
        }
    }
}
