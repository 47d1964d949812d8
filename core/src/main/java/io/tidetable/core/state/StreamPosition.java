package io.tidetable.core.state;

import io.tidetable.wire.Reply;
import java.util.ArrayList;
import java.util.List;

/**
 * How far a stream is committed.
 *
 * @param marks its latest commits, so that a producer that lost its acknowledgements still learns their epochs
 * @param spans its first and latest ranges, against which resends are checked
 */
public record StreamPosition(StreamId stream, long next, List<Reply.Mark> marks, List<Span> spans) {
    private static final int REMEMBERED = 16;

    static StreamPosition start(StreamId stream) {
        return new StreamPosition(stream, 0, List.of(), List.of());
    }

    StreamPosition advance(long epoch, List<Span> admitted) {
        long end = admitted.getLast().to();
        List<Reply.Mark> newMarks = new ArrayList<>(marks);
        newMarks.add(new Reply.Mark(epoch, next, end));
        List<Span> newSpans = new ArrayList<>(spans);
        newSpans.addAll(admitted);
        return new StreamPosition(stream, end, newMarks, newSpans).keeping(REMEMBERED);
    }

    StreamPosition keeping(int latest) {
        List<Span> kept = new ArrayList<>(spans);
        if (kept.size() > latest + 1) kept.subList(1, kept.size() - latest).clear();
        return new StreamPosition(
                stream, next, List.copyOf(marks.subList(Math.max(0, marks.size() - latest), marks.size())), kept);
    }

    /** The stream's offset as of a recent epoch. */
    public long nextAt(long epoch) {
        return marks.stream()
                .filter(mark -> mark.epoch() > epoch)
                .findFirst()
                .map(Reply.Mark::from)
                .orElse(next);
    }
}
