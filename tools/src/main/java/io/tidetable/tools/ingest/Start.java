package io.tidetable.tools.ingest;

import io.tidetable.tools.ingest.stream.FileState;
import io.tidetable.tools.ingest.stream.LinePlace;
import io.tidetable.tools.ingest.stream.Passage;
import io.tidetable.tools.ingest.stream.Skips;
import java.util.BitSet;
import java.util.List;

/**
 * Where a run of {@code ingest} goes on.
 *
 * @param offset the stream's next offset
 * @param after the input's last event that the stream has
 * @param firstEvent the hash of the input's first event, if the stream has any
 * @param fields the numbers of the fields that the stream's events have had
 * @param uncompared how many of the stream's events are taken for the input's without proof
 * @param passages those that the stream remembers of this input
 * @param unrecordedBytes how many bytes the input had when 0.7.0 last read it, or 0 if a later release has read it since
 */
public record Start(
        String stream,
        long offset,
        LinePlace after,
        long firstEvent,
        BitSet fields,
        long uncompared,
        Skips skips,
        List<Passage> passages,
        long unrecordedBytes) {
    Start(String stream, long offset, LinePlace after, long firstEvent, BitSet fields, long uncompared, Skips skips) {
        this(stream, offset, after, firstEvent, fields, uncompared, skips, List.of(), 0);
    }

    public static Start ofNew(String stream) {
        return new Start(stream, 0, LinePlace.START, 0, new BitSet(), 0, Skips.NONE);
    }

    static Start of(String stream, FileState state, LinePlace last) {
        return new Start(
                stream,
                state.offset(),
                last,
                state.firstEvent(),
                BitSet.valueOf(state.fields()),
                0,
                state.skips(),
                state.passages(),
                state.mayHideSkips() ? state.bytes() : 0);
    }

    /** For an edited copy of the stream's file, which has the last event in that place. */
    static Start inCopy(String stream, FileState state, long firstEvent, LinePlace last) {
        Skips skips = Skips.NONE.settling(state.skips().settled());
        return new Start(
                stream, state.offset(), last, firstEvent, BitSet.valueOf(state.fields()), last.events(), skips);
    }

    Start with(Skips other) {
        return new Start(stream, offset, after, firstEvent, fields, uncompared, other, passages, unrecordedBytes);
    }

    /** Whether the stream has events of this input, and not only a record of its skipped lines. */
    public boolean hasEvents() {
        return after.events() > 0;
    }

    /** For an input all of whose lines were skipped, and are now to be read again. */
    public Start fromFirstLine() {
        return with(Skips.NONE);
    }

    /** How many of the input's first lines earlier runs have sent or left out. */
    public long takenLines() {
        return Math.max(after.line(), skips.lastLine());
    }

    /** How many bad lines earlier runs have left out. */
    public long skipped() {
        return after.skipped() + skips.below();
    }

    /** For an input whose events are the first of the stream's, so that nothing is to be sent. */
    Start pastAll(long events) {
        return new Start(
                stream, offset, new LinePlace(Long.MAX_VALUE, 0, 0, events, 0), firstEvent, fields, uncompared, skips);
    }

    public boolean isPastAll() {
        return after.line() == Long.MAX_VALUE;
    }
}
