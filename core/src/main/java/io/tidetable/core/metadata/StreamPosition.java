package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.metadata.decision.StreamTime;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import java.util.ArrayList;
import java.util.List;

/**
 * How far a stream is committed.
 *
 * @param marks its latest commits, so that a producer that lost its acknowledgements still learns their epochs
 * @param spans what resends are compared with, oldest first: its first event, its first batch or range, all of it up to
 *     each of its latest commits, its latest ranges, and the latest parts of ranges, each before its range
 * @param states the states that it has had since the start of its oldest mark, oldest first
 * @param batches the checksums of its latest standalone batches, oldest first
 * @param owner the account that may move it on, or "" if any may
 */
public record StreamPosition(
        StreamId stream,
        long next,
        List<Reply.Mark> marks,
        List<Span> spans,
        @Since(Format.V6) List<StateAt> states,
        @Since(Format.V6) StreamTime time,
        @Since(Format.V6) List<Span> batches,
        @Since(Format.V7) String owner) {
    /** The state that the stream has had from that offset on. */
    public record StateAt(long offset, StreamState state) {}

    /** How many marks and ranges are kept, and how many parts. */
    public static final int REMEMBERED = 16;

    private static final int FIRST_SPANS = 2;

    /** More than one, since a backup's epoch may be a few commits old when it is pinned. */
    private static final int WHOLE_SPANS = 4;

    static StreamPosition start(StreamId stream) {
        return new StreamPosition(stream, 0, List.of(), List.of(), List.of(), StreamTime.NONE, List.of(), "");
    }

    StreamPosition advance(long epoch, List<Span> admitted, StreamState state, StreamTime reached, String newOwner) {
        long end = admitted.getLast().to();
        List<Reply.Mark> newMarks = new ArrayList<>(marks);
        newMarks.add(new Reply.Mark(epoch, next, end));
        List<Span> newSpans = new ArrayList<>(spans);
        newSpans.addAll(admitted);
        List<StateAt> newStates = new ArrayList<>(states);
        if (!state.isEmpty()) newStates.add(new StateAt(end, state));
        // A node knows that its attempt has won by finding its range, so none of this epoch's is left out.
        return new StreamPosition(
                        stream,
                        end,
                        newMarks,
                        newSpans,
                        newStates,
                        time.then(reached),
                        batches,
                        newOwner.isEmpty() ? owner : newOwner)
                .keeping(REMEMBERED, REMEMBERED, admitted.size());
    }

    StreamPosition withBatches(List<Span> kept) {
        return new StreamPosition(stream, next, marks, spans, states, time, kept, owner);
    }

    public boolean closed() {
        return next == Request.Produce.CLOSED;
    }

    /** The checksum of all its events. It is unchecked if offsets were skipped, or an earlier release began the stream. */
    public Span whole() {
        if (next == 0) return new Span(0, 0, 0);
        for (Span span : spans.reversed()) if (span.from() == 0 && span.to() == next && span.checked()) return span;
        return new Span(0, next, Span.UNCHECKED);
    }

    /** What is kept of a stream that has long been idle. */
    StreamPosition idle() {
        return keeping(1, 0, 0);
    }

    /** @param newest how many of the last spans stay, whatever they are */
    private StreamPosition keeping(int ranges, int parts, int newest) {
        int laterFromStart =
                (int) spans.stream().filter(span -> span.from() == 0).count() - FIRST_SPANS;
        int wholesSeen = 0;
        int rangesSeen = 0;
        int partsSeen = 0;
        long rangeFrom = next;
        List<Span> kept = new ArrayList<>();
        for (Span span : spans.reversed()) {
            boolean wanted;
            if (span.from() == 0) {
                wanted = wholesSeen < Math.min(ranges, WHOLE_SPANS) || wholesSeen >= laterFromStart;
                wholesSeen++;
            } else if (span.to() > rangeFrom) {
                wanted = partsSeen++ < parts;
            } else {
                wanted = rangesSeen++ < ranges;
                rangeFrom = span.from();
            }
            if (wanted || kept.size() < newest) kept.add(span);
        }
        List<Reply.Mark> latest = marks.subList(Math.max(0, marks.size() - ranges), marks.size());
        int outdated = 0;
        while (outdated + 1 < states.size()
                && states.get(outdated + 1).offset() <= latest.getFirst().from()) outdated++;
        return new StreamPosition(
                stream,
                next,
                List.copyOf(latest),
                List.copyOf(kept.reversed()),
                List.copyOf(states.subList(outdated, states.size())),
                time,
                batches,
                owner);
    }

    public StreamState state() {
        return stateAt(next);
    }

    private StreamState stateAt(long offset) {
        for (StateAt state : states.reversed()) if (state.offset() <= offset) return state.state();
        return StreamState.NONE;
    }

    public boolean movedAfter(long epoch) {
        return !marks.isEmpty() && marks.getLast().epoch() > epoch;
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

    public Reply.StreamOffset offsetAt(long epoch) {
        long offset = nextAt(epoch);
        return new Reply.StreamOffset(stream.source(), stream.name(), offset, stateAt(offset));
    }

    public Reply.StreamChecksums checksumsAt(long epoch) {
        Reply.StreamOffset offset = offsetAt(epoch);
        return new Reply.StreamChecksums(
                offset,
                spans.stream()
                        .filter(span -> span.checked() && span.to() <= offset.nextOffset())
                        .map(Span::toWire)
                        .toList(),
                owner);
    }
}
