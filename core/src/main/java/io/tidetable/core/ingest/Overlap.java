package io.tidetable.core.ingest;

import io.tidetable.core.metadata.decision.Span;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** R1: what is known of how one batch compares with the events that are committed at its offsets. */
final class Overlap {
    private final Events batch;
    private final boolean dense;

    /** The ends of the spans that agree, by their starts. Spans come in any order, so one may not adjoin yet. */
    private final TreeMap<Long, Long> agreeing = new TreeMap<>();

    /** Below this offset the cluster has nothing left to compare it with. */
    private long checkedTo;

    private boolean differs;
    private boolean withEarlier;
    private boolean beganNarrower;
    private Optional<Span> uncompared = Optional.empty();

    /** @param dense whether each offset has an event. A batch that skips offsets cannot be compared. */
    Overlap(Events batch, boolean dense) {
        this.batch = batch;
        this.dense = dense;
        checkedTo = dense ? batch.from() : batch.to();
        if (!dense && batch.packed().length > 0) giveUp(batch.from(), batch.to());
    }

    /** Compares it with those of the committed spans that it covers whole. */
    void compare(List<Span> committed) {
        for (Span span : committed) {
            boolean covered = span.from() >= batch.from() && span.to() <= batch.to();
            if (differs || !covered || span.to() <= checkedTo || !span.checked()) continue;
            if (batch.span(span.from(), span.to()).equals(span) || Narrowing.explains(batch, span))
                agreeing.merge(span.from(), span.to(), Math::max);
            else differs = !mayMixWidths(span);
            while (!agreeing.isEmpty() && agreeing.firstKey() <= checkedTo)
                checkedTo = Math.max(checkedTo, agreeing.pollFirstEntry().getValue());
        }
    }

    /** The stream's first event is its sender's, and was packed before a field was added. */
    void streamBeganNarrower() {
        beganNarrower = true;
    }

    /** Whether a span may have events from before and after a field was added. If so, another checksum proves nothing. */
    boolean mayMixWidths(Span span) {
        return beganNarrower && span.from() == 0 && span.to() > 1;
    }

    /** A span that ends in this batch differs, in it or in its sender's batches before it. */
    void differsWithEarlierBatches() {
        differs = true;
        withEarlier = true;
    }

    /** An earlier batch has been found to differ, which accounts for any such span. */
    void earlierBatchDiffered() {
        if (withEarlier) differs = false;
        withEarlier = false;
    }

    /** What to say of its offsets, if it differs. */
    String difference() {
        return (withEarlier ? "and those sent just before them " : "")
                + "differ from the events that were committed there";
    }

    /** This very batch has been committed, as far as it lies below that offset. */
    void won(long upTo) {
        checkedTo = Math.max(checkedTo, Math.min(batch.to(), upTo));
        if (!dense) uncompared = Optional.empty();
    }

    /** Nothing more can be learnt of the offsets below that one. */
    void exhausted(long upTo) {
        long end = upTo;
        for (var span : agreeing.reversed().entrySet()) if (span.getValue() >= end) end = Math.min(end, span.getKey());
        if (checkedTo < end) giveUp(checkedTo, end);
        checkedTo = Math.max(checkedTo, upTo);
    }

    private void giveUp(long from, long to) {
        uncompared = Optional.of(new Span(uncompared.map(Span::from).orElse(from), to, Span.UNCHECKED));
    }

    long checkedTo() {
        return checkedTo;
    }

    boolean differs() {
        return differs;
    }

    /** Offsets that take in all those at which other events may have been committed. */
    Optional<Span> uncompared() {
        return uncompared;
    }
}
