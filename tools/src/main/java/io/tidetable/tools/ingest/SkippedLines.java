package io.tidetable.tools.ingest;

import io.tidetable.client.Schema;
import io.tidetable.tools.ingest.stream.FileState;
import io.tidetable.tools.ingest.stream.LinePlace;
import io.tidetable.tools.input.Extent;
import io.tidetable.tools.input.LineListener;
import io.tidetable.tools.input.Spool;
import java.io.IOException;

/**
 * The lines that earlier runs left out as bad, and that this run's options or job can read. No run applies them, since they may
 * have been sent from another file. So a run that meets any must not report success.
 *
 * @param readable how many they are, without those of which the user has said that they know
 */
public record SkippedLines(Start start, long readable) {
    public static SkippedLines of(EventInput input, Schema source, Start start) throws IOException {
        if (start.skipped() == 0) return new SkippedLines(start, 0);
        var counter = new LineListener() {
            long events;
            boolean past;

            @Override
            public void event(long line, long hash, long skippedBefore) {
                past = line > start.takenLines();
                if (!past) events++;
            }

            @Override
            public boolean hasEnough() {
                return past;
            }
        };
        try (Spool spool = new Spool(source)) {
            input.tryOut(spool, 0, counter);
        }
        return new SkippedLines(
                start, counter.events - start.after().events() - start.skips().settled());
    }

    /**
     * Release 0.7.0 did not record the lines that it skipped below the last event. Events in the lines that it read there were
     * either skipped or are still to be sent. A run can only have been cut short at the end of a batch.
     * It stored the same for an unended row that it held back as for one that it skipped.
     */
    public static void refuseUnrecorded(EventInput input, Schema source, Start start) throws IOException {
        if (start.unrecordedBytes() == 0) return;
        var reading = new LineListener() {
            long lastEvent;
            boolean cutShort;

            @Override
            public void event(long line, long hash, long skippedBefore) {
                lastEvent = line;
            }

            @Override
            public void batchEnded() {
                cutShort |= lastEvent == start.takenLines();
            }

            @Override
            public boolean hasEnough() {
                return cutShort;
            }
        };
        try (Spool spool = new Spool(source)) {
            input.upTo(new Extent(start.unrecordedBytes(), Extent.LastLine.WHOLE))
                    .tryOut(spool, 0, reading);
        }
        if (reading.lastEvent > start.takenLines() && !reading.cutShort)
            throw new IOException(
                    "an earlier release read the lines " + (start.takenLines() + 1) + " to "
                            + reading.lastEvent
                            + " and did not send them, so it may have skipped them as bad. Nothing was"
                            + " applied. Take out those that you have sent from another file, or add --assume-same to send them all.");
    }

    /**
     * For an input that does not begin with the bytes that its stream remembers. Only those bytes tell new lines from skipped ones.
     *
     * @param last the input's line that has the stream's last event
     */
    static void refuseIfEdited(FileState state, LinePlace last) throws IOException {
        if (state.skips().below() == 0 && !state.mayHideSkips()) return;
        String why = state.mayHideSkips()
                ? "an earlier release did not record whether it skipped bad lines there"
                : "an earlier run skipped " + state.skips().below() + " bad lines there";
        throw new IOException("cannot tell whether the lines after line " + last.line() + " are new, since " + why
                + ". Nothing was applied. Take out those that you have sent from another file, and add --assume-same"
                + " to send all that follows that line.");
    }

    /** The start from which the stream will remember that the user knows of them. */
    public Start settled() {
        return start.with(start.skips().settling(start.skips().settled() + readable));
    }

    public IllegalStateException failure(long applied) {
        String whole = start.hasEvents() || applied > 0 ? "" : " Or, if none has been sent, add --apply-whole.";
        return new IllegalStateException("committed " + applied + " new events, but an earlier run skipped " + readable
                + " bad lines that can be read now. No later run takes those, since they may have been sent already."
                + " Unless they have, send them from a file of their own. Then run this with --assume-same." + whole);
    }
}
