package io.tidetable.core.epoch;

import io.tidetable.core.port.Caller;
import io.tidetable.core.state.Span;
import io.tidetable.core.state.StreamId;
import io.tidetable.core.state.StreamPosition;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Request;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * P2: compares the consecutive batches of one connection with checksums that none of them covers alone, such as that of a
 * whole stream. Without it, a client that cannot be told of an uncompared overlap would never learn that its events differ.
 */
final class Resends {
    private static final int MOST_RUNS = 4096;

    private record Sender(Caller caller, StreamId stream) {}

    /** @param sums for each committed span that reaches past {@code to}, by its start, the checksum of what was sent of it */
    private record Run(long to, Map<Long, Span> sums) {}

    private final SequencedMap<Sender, Run> runs = new LinkedHashMap<>();

    /** The end of each sender's last batch, if that differed. */
    private final SequencedMap<Sender, Long> refusedTo = new LinkedHashMap<>();

    /** Takes a batch with an event at each offset. Returns whether it ends a span that differs from what was sent of it. */
    boolean differs(Request.Produce batch, Caller caller, StreamPosition position) {
        if (batch.from() >= position.next() || batch.count() == 0) return false;
        var sender = new Sender(caller, position.stream());
        Run run = runs.get(sender);
        Map<Long, Span> earlier = run != null && run.to == batch.from() ? run.sums : Map.of();
        var events = new Events(batch.from(), batch.to(), batch.events());
        Map<Long, Span> sums = new HashMap<>();
        for (Span span : position.spans()) {
            if (!span.checked() || span.to() <= batch.from() || span.from() >= batch.to()) continue;
            Span start = earlier.get(span.from());
            if (span.to() <= batch.to()) {
                // The run stays as it was, so the same batch gets the same answer if it is sent again.
                if (start != null && !extend(start, events, span.to()).equals(span)) return true;
            } else if (start != null) sums.computeIfAbsent(span.from(), _ -> extend(start, events, batch.to()));
            else if (span.from() >= batch.from())
                sums.computeIfAbsent(span.from(), from -> events.span(from, batch.to()));
        }
        if (sums.isEmpty()) runs.remove(sender);
        else keep(runs, sender, new Run(batch.to(), sums));
        return false;
    }

    /** Call for a batch that is answered at once as differing. */
    void refused(Request.Produce batch, Caller caller, StreamId stream) {
        keep(refusedTo, new Sender(caller, stream), batch.to());
    }

    /**
     * Whether the batch comes right behind one that differed. Its producer may have sent it before it heard of that, and
     * would not want it applied. This is true only once, since a sender that has heard may go on from there.
     */
    boolean followsRefused(Request.Produce batch, Caller caller, StreamId stream) {
        if (refusedTo.isEmpty() || batch.count() == 0) return false;
        Long end = refusedTo.remove(new Sender(caller, stream));
        return end != null && end == batch.from();
    }

    /** Lets go of connections that have closed. */
    void review() {
        runs.keySet().removeIf(sender -> sender.caller.gone());
        refusedTo.keySet().removeIf(sender -> sender.caller.gone());
    }

    private static Span extend(Span start, Events events, long to) {
        return start.followedBy(
                events.span(events.from(), to), Packed.skipRecords(events.packed(), 0, to - events.from()));
    }

    private static <T> void keep(SequencedMap<Sender, T> map, Sender sender, T value) {
        map.putLast(sender, value);
        if (map.size() > MOST_RUNS) map.pollFirstEntry();
    }
}
