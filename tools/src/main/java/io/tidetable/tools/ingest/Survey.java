package io.tidetable.tools.ingest;

import io.tidetable.client.Schema;
import io.tidetable.tools.ingest.stream.FileState;
import io.tidetable.tools.ingest.stream.LinePlace;
import io.tidetable.tools.input.Fingerprint;
import io.tidetable.tools.input.LineListener;
import io.tidetable.tools.text.Printable;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What a file has in common with the one that a stream remembers. */
public final class Survey {
    final String stream;
    final FileState state;
    private boolean sameBytes;
    private boolean longer;
    private boolean lastLineGrew;
    private long linesWithLastEvent;

    /** The record that ends a start of the file which has just the stream's records. */
    private @Nullable LinePlace afterSameRecords;

    private @Nullable LinePlace withLastEvent;
    private @Nullable LinePlace inLastLine;

    public Survey(String stream, FileState state) {
        this.stream = stream;
        this.state = state;
        if (!state.hasEvents()) inLastLine = LinePlace.START;
    }

    /** Fills in all of them by one reading of the input. */
    public static void take(List<Survey> surveys, EventInput input, Schema source) throws IOException {
        if (surveys.isEmpty()) return;
        NavigableSet<Long> lengths = new TreeSet<>();
        surveys.forEach(survey -> lengths.add(survey.state.bytes()));
        Fingerprint print = input.scan(source, lengths, new LineListener() {
            private long records;
            private long run;
            private long hashAbove;

            @Override
            public void passedOver(long line, long hash) {
                records++;
                run = RunHash.next(run, hash);
                for (Survey survey : surveys) survey.see(line, hash, hashAbove, records, run);
                hashAbove = hash;
            }
        });
        for (Survey survey : surveys) {
            survey.sameBytes = survey.state.sha256().equals(print.starts().get(survey.state.bytes()));
            survey.longer = print.bytes() > survey.state.bytes();
            survey.lastLineGrew = survey.sameBytes && print.withinLines().contains(survey.state.bytes());
        }
    }

    private void see(long line, long hash, long hashAbove, long records, long run) {
        LinePlace last = state.last();
        if (line == last.line()) inLastLine = last.movedTo(line, hash, hashAbove);
        if (hash != last.hash()) return;
        linesWithLastEvent++;
        withLastEvent = last.movedTo(line, hash, hashAbove);
        if (records == state.taken().records() && run == state.taken().hash()) afterSameRecords = withLastEvent;
    }

    /** Whether the file is the stream's, grown or not. A last event that had no line end must not have grown. */
    public boolean isSameFile() {
        return sameBytes && inLastLine != null && (!lastLineGrew || hasLastEventInPlace());
    }

    /** Where the stream goes on in its own file. A line that was skipped while it was half written is read again. */
    public Start start() {
        Start start = Start.of(stream, state, Objects.requireNonNull(inLastLine));
        return lastLineGrew && state.skips().endedInput()
                ? start.with(state.skips().withoutLast())
                : start;
    }

    /** Whether the file begins with the bytes that the stream remembers. Their last line may have grown. */
    boolean hasSameBytes() {
        return sameBytes;
    }

    boolean isLonger() {
        return longer;
    }

    boolean holdsLastEvent() {
        return linesWithLastEvent > 0;
    }

    /**
     * Where the stream's events end in a file that the user says is an edited copy of the stream's.
     *
     * @param sameFirstEvent whether the file begins with the stream's first event
     * @param vouched whether the user says that the line which had the last event still has it
     * @throws IOException if nothing in the file shows the place
     */
    LinePlace endOfTakenEvents(boolean sameFirstEvent, boolean vouched) throws IOException {
        if (afterSameRecords != null) return afterSameRecords;
        if (sameBytes && inLastLine != null) return inLastLine;
        boolean wasRepeated = state.taken().equalToLast() > 1;
        if (withLastEvent != null
                && linesWithLastEvent == 1
                && !wasRepeated
                && !mayBeAnEqualLine(withLastEvent, sameFirstEvent)) return withLastEvent;

        String ways = "Send the new lines from a file of their own.";
        if (inLastLine != null && inLastLine.hashAbove() == state.last().hashAbove()) {
            if (vouched) return inLastLine;
            ways = "If line " + inLastLine.line()
                    + " is that event, edited or not, add --assume-same to go on after it."
                    + " Otherwise send the new lines from a file of their own.";
        }
        String finding = withLastEvent == null || linesWithLastEvent > 1
                ? (withLastEvent == null ? "none" : linesWithLastEvent) + " of its lines hold that stream's last event"
                : "line " + withLastEvent.line() + " equals that stream's last event, but "
                        + (wasRepeated ? "so did an earlier event" : "follows another line");
        throw new IOException(Printable.printable("cannot tell where this file goes on from stream '" + stream + "': "
                + finding + ". Nothing was applied. " + ways));
    }

    /** Whether the one line that equals the last event may be another event, since both its place and the line above it differ. */
    private boolean mayBeAnEqualLine(LinePlace found, boolean sameFirstEvent) {
        boolean allAboveWereCutOff = found.hashAbove() == 0 && !sameFirstEvent;
        long above = state.last().hashAbove();
        return !hasLastEventInPlace() && !allAboveWereCutOff && above != 0 && above != found.hashAbove();
    }

    private boolean hasLastEventInPlace() {
        return inLastLine != null && inLastLine.hash() == state.last().hash();
    }
}
