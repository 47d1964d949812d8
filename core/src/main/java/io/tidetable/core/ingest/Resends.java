package io.tidetable.core.ingest;

import io.tidetable.core.metadata.StreamPosition;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/**
 * P2: compares a batch at taken offsets with what is committed there. It asks no other node, so the answer is known at once.
 *
 * <p>Every batch is compared with the checksums in the control state, and with this node's {@link RecentInput}. A producer's
 * consecutive batches are also compared together, with checksums that none of them covers alone, such as that of the whole stream. So a
 * producer whose events differ is stopped before its new events are applied.
 */
final class Resends {
    private static final int MAX_RUNS = 4096;

    private record Sender(Caller caller, StreamId stream) {
        /** Written out, as {@link StreamId#equals} is. */
        @Override
        public boolean equals(Object other) {
            return other instanceof Sender sender && caller.equals(sender.caller) && stream.equals(sender.stream);
        }

        @Override
        public int hashCode() {
            return 31 * caller.hashCode() + stream.hashCode();
        }
    }

    /**
     * @param sums for each committed span that reaches past {@code to}, by its start, the checksum of what was sent of it,
     *     and then that of each {@link Narrowing}, by its zeros
     */
    private record Run(Sequence sequence, long to, Map<Long, List<Span>> sums) {}

    private final RecentInput recent = new RecentInput();
    private final SequencedMap<Sender, Run> runs = new LinkedHashMap<>();

    private final SequencedMap<Sender, Sequence> sequences = new LinkedHashMap<>();

    /** For each sender whose first event agreed only by a {@link Narrowing}, the span that showed it. */
    private final SequencedMap<Sender, Span> narrowerStarts = new LinkedHashMap<>();

    /** Call for each batch that is not refused. */
    void arrived(Submission batch, StreamPosition position) {
        if (beganNarrower(batch.request(), batch.caller(), position)) batch.overlap.streamBeganNarrower();
        if (batch.from() < position.next()) compare(batch, position);
    }

    /** Call after {@link #remember}. Compares the waiting batches whose offsets another attempt has taken. */
    void streamMoved(List<Submission> waiting, StreamPosition position) {
        Map<Sequence, List<Submission>> overtaken = new LinkedHashMap<>();
        for (Submission batch : waiting)
            if (batch.inDoubt(position.next()))
                overtaken
                        .computeIfAbsent(batch.sequence, _ -> new ArrayList<>())
                        .add(batch);
        overtaken
                .values()
                .forEach(batches -> batches.stream()
                        .sorted(Comparator.comparingLong(Submission::from))
                        .forEach(batch -> compare(batch, position)));
    }

    /** Call for each attempt of this node that has committed. */
    void remember(Attempt committed) {
        committed.events().forEach(batch -> recent.add(committed.stream, batch));
    }

    private void compare(Submission batch, StreamPosition position) {
        long end = Math.min(batch.to(), position.next());
        Overlap overlap = batch.overlap;
        overlap.compare(position.batches());
        overlap.compare(position.spans());
        if (batch.inDoubt(end)) overlap.compare(recent.spans(position.stream(), overlap.checkedTo(), end));
        overlap.exhausted(end);
        if (batch.request().standalone() || !batch.dense() || batch.from() == end || batch.differs()) return;
        if (differsWithEarlier(batch.request(), batch.caller(), batch.sequence, position))
            overlap.differsWithEarlierBatches();
    }

    /** Whether the stream began with the event that this sender last sent for offset 0, but before a field was added. */
    private boolean beganNarrower(Request.Produce batch, Caller caller, StreamPosition position) {
        var sender = new Sender(caller, position.stream());
        if (batch.from() == 0 && batch.count() > 0) {
            narrowerStarts.remove(sender);
            var events = new Events(0, batch.to(), batch.events());
            for (Span span : position.spans())
                if (span.from() == 0 && span.to() == 1 && Narrowing.explains(events, span))
                    keep(narrowerStarts, sender, span);
        }
        return narrowerStarts.containsKey(sender);
    }

    /** Takes a batch with an event at each offset. Returns whether it ends a span that differs from what was sent of it. */
    private boolean differsWithEarlier(
            Request.Produce batch, Caller caller, Sequence sequence, StreamPosition position) {
        var sender = new Sender(caller, position.stream());
        Run run = runs.get(sender);
        Map<Long, List<Span>> earlier =
                run != null && run.to == batch.from() && !run.sequence.conflictsBefore(batch.from())
                        ? run.sums
                        : Map.of();
        var events = new Events(batch.from(), batch.to(), batch.events());
        Map<Long, List<Span>> sums = new HashMap<>();
        for (Span span : position.spans()) {
            if (!span.checked() || span.to() <= batch.from() || span.from() >= batch.to()) continue;
            if (span.from() == 0 && narrowerStarts.containsKey(sender)) continue;
            List<Span> start = earlier.get(span.from());
            if (span.to() <= batch.to()) {
                // The run stays as it was, so the same batch gets the same answer if it is sent again.
                if (start != null && !extend(start, events, span.to()).contains(span)) return true;
            } else if (start != null) sums.computeIfAbsent(span.from(), _ -> extend(start, events, batch.to()));
            else if (span.from() >= batch.from()) sums.computeIfAbsent(span.from(), from -> begin(events, from));
        }
        if (sums.isEmpty()) runs.remove(sender);
        else keep(runs, sender, new Run(sequence, batch.to(), sums));
        return false;
    }

    /** The sequence that the batch continues, or a new one. A sender that goes back to an earlier batch starts afresh. */
    Sequence sequenceOf(Request.Produce batch, Caller caller, StreamId stream) {
        if (batch.from() == batch.to()) return new Sequence(batch.from());
        var sender = new Sender(caller, stream);
        Sequence sequence = sequences.get(sender);
        if (sequence == null || (batch.from() != sequence.to && batch.from() != sequence.turnedBackTo))
            sequence = new Sequence(batch.from());
        keep(sequences, sender, sequence);
        return sequence;
    }

    /** Lets go of connections that have closed. */
    void review() {
        runs.keySet().removeIf(sender -> sender.caller.gone());
        sequences.keySet().removeIf(sender -> sender.caller.gone());
        narrowerStarts.keySet().removeIf(sender -> sender.caller.gone());
    }

    /** A span from offset 0 is summed only if its first event needed no narrowing. */
    private static List<Span> begin(Events events, long from) {
        var narrowing = new Narrowing(events, from, events.to());
        return IntStream.rangeClosed(0, from == 0 ? 0 : narrowing.spareZeros())
                .mapToObj(zeros -> narrowing.without(zeros).span(from, events.to()))
                .toList();
    }

    private static List<Span> extend(List<Span> start, Events events, long to) {
        var narrowing = new Narrowing(events, events.from(), to);
        return IntStream.rangeClosed(0, start.size() == 1 ? 0 : Math.min(start.size() - 1, narrowing.spareZeros()))
                .mapToObj(zeros -> {
                    Events narrow = narrowing.without(zeros);
                    return start.get(zeros).followedBy(narrow.span(events.from(), to), narrow.packed().length);
                })
                .toList();
    }

    private static <T> void keep(SequencedMap<Sender, T> map, Sender sender, T value) {
        map.putLast(sender, value);
        if (map.size() > MAX_RUNS) map.pollFirstEntry();
    }
}
