package io.tidetable.tools.ingest;

import io.tidetable.tools.ingest.stream.FileState;
import io.tidetable.tools.ingest.stream.LinePlace;
import java.util.BitSet;

/**
 * Where a run of {@code ingest} goes on.
 *
 * @param offset the stream's next offset
 * @param after the input's last event that the stream has
 * @param firstEvent the hash of the input's first event, if the stream has any
 * @param fields the numbers of the fields that the stream's events have had
 * @param uncompared how many of the stream's events are taken for the input's without proof
 */
public record Start(String stream, long offset, LinePlace after, long firstEvent, BitSet fields, long uncompared) {
    public static Start ofNew(String stream) {
        return new Start(stream, 0, LinePlace.START, 0, new BitSet(), 0);
    }

    public static Start of(String stream, FileState state) {
        return new Start(stream, state.offset(), state.last(), state.firstEvent(), BitSet.valueOf(state.fields()), 0);
    }

    /** The same stream, for an edited copy of its file. */
    Start inCopy(long firstEventOfCopy, LinePlace place) {
        return new Start(stream, offset, place, firstEventOfCopy, fields, place.events());
    }

    /** For an older copy of the stream's file, of which nothing is to be sent. */
    Start pastAll(long events) {
        return new Start(
                stream, offset, new LinePlace(Long.MAX_VALUE, 0, 0, events, 0), firstEvent, fields, uncompared);
    }

    public boolean isPastAll() {
        return after.line() == Long.MAX_VALUE;
    }
}
