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
import java.util.OptionalLong;
import java.util.TreeSet;

/** What a file has in common with the one that a stream remembers. */
public final class Survey {
    final String stream;
    final FileState state;
    private boolean sameBytes;
    private OptionalLong hashAtLastLine = OptionalLong.empty();
    private long linesWithLastEvent;
    private long lineOfLastEvent;
    private long hashAboveLastEvent;
    private long hashAboveLastLine;
    private long recordHash;
    private long lines;
    private long records;

    public Survey(String stream, FileState state) {
        this.stream = stream;
        this.state = state;
    }

    /** Fills in all of them by one reading of the input. */
    public static void take(List<Survey> surveys, EventInput input, Schema source) throws IOException {
        if (surveys.isEmpty()) return;
        NavigableSet<Long> lengths = new TreeSet<>();
        surveys.forEach(survey -> lengths.add(survey.state.bytes()));
        Fingerprint print = input.scan(source, lengths, new LineListener() {
            @Override
            public void passedOver(long line, long hash) {
                for (Survey survey : surveys) survey.see(line, hash);
            }
        });
        for (Survey survey : surveys)
            survey.sameBytes = survey.state.sha256().equals(print.starts().get(survey.state.bytes()));
    }

    private void see(long line, long hash) {
        lines = line;
        records++;
        long hashAbove = recordHash;
        recordHash = hash;
        if (line == state.last().line()) {
            hashAtLastLine = OptionalLong.of(hash);
            hashAboveLastLine = hashAbove;
        }
        if (hash != state.last().hash()) return;
        linesWithLastEvent++;
        lineOfLastEvent = line;
        hashAboveLastEvent = hashAbove;
    }

    /** Whether the file is the stream's, grown or not. A last line that had no line end must not have grown. */
    public boolean isSameFile() {
        return sameBytes && hasLastEventInPlace();
    }

    /** Whether the file begins with the bytes that the stream remembers. Their last line may have grown. */
    boolean hasSameBytes() {
        return sameBytes;
    }

    boolean holdsLastEvent() {
        return linesWithLastEvent > 0;
    }

    /**
     * Where the stream's events end in a file that the user says is an edited copy of the stream's. That is the line with
     * the stream's last event. If no one line has that event and the file begins as before, it is the same line as before.
     *
     * @param sameFirstEvent whether the file begins with the stream's first event
     * @throws IOException if nothing in the file shows the place
     */
    LinePlace endOfTakenEvents(boolean sameFirstEvent) throws IOException {
        LinePlace last = state.last();
        if (linesWithLastEvent == 1 && !mayBeAnEqualLine(sameFirstEvent))
            return last.movedTo(lineOfLastEvent, last.hash(), hashAboveLastEvent);
        if (sameFirstEvent && (hasLastEventInPlace() || (linesWithLastEvent == 0 && hashAtLastLine.isPresent())))
            return last.movedTo(last.line(), hashAtLastLine.getAsLong(), hashAboveLastLine);
        String finding = linesWithLastEvent == 1
                ? "line " + lineOfLastEvent + " equals that stream's last event, but follows another line"
                : (linesWithLastEvent == 0 ? "none" : linesWithLastEvent)
                        + " of its lines hold that stream's last event";
        throw new IOException(Printable.printable("cannot tell where this file goes on from stream '" + stream + "': "
                + finding + ". Nothing was applied. Send the new lines from a file of their own."));
    }

    /** Whether the one line that equals the last event may be another event, since both its place and the line above it differ. */
    private boolean mayBeAnEqualLine(boolean sameFirstEvent) {
        boolean allAboveWereCutOff = hashAboveLastEvent == 0 && !sameFirstEvent;
        long above = state.last().hashAbove();
        return !hasLastEventInPlace() && !allAboveWereCutOff && above != 0 && above != hashAboveLastEvent;
    }

    /** Whether the file ends before the line of the stream's last event, and no one line above has that event. */
    boolean endsEarlier() {
        return lines < state.last().line() && linesWithLastEvent != 1;
    }

    long records() {
        return records;
    }

    private boolean hasLastEventInPlace() {
        return hashAtLastLine.equals(OptionalLong.of(state.last().hash()));
    }
}
