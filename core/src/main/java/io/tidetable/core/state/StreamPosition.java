package io.tidetable.core.state;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.List;

/**
 * How far a stream is committed.
 *
 * @param marks its latest commits, so that a producer that lost its acknowledgements still learns their epochs
 * @param spans its first event, and its first and latest ranges, against which resends are checked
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
        // A node knows that its attempt has won by finding its range, so none of this epoch's is left out.
        return new StreamPosition(stream, end, newMarks, newSpans).keeping(Math.max(REMEMBERED, admitted.size()));
    }

    public boolean closed() {
        return next == Request.Produce.CLOSED;
    }

    StreamPosition keeping(int latest) {
        List<Span> kept = new ArrayList<>(spans);
        int first = kept.size() > 1 && kept.get(1).from() == 0 ? 2 : 1;
        if (kept.size() > latest + first)
            kept.subList(first, kept.size() - latest).clear();
        return new StreamPosition(
                stream, next, List.copyOf(marks.subList(Math.max(0, marks.size() - latest), marks.size())), kept);
    }

    /** The stream's offset as of a recent epoch. A closure counts at once, since the streams that it ended are gone. */
    public long nextAt(long epoch) {
        if (closed()) return next;
        return marks.stream()
                .filter(mark -> mark.epoch() > epoch)
                .findFirst()
                .map(Reply.Mark::from)
                .orElse(next);
    }
}
