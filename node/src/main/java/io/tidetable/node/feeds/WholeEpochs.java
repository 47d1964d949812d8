package io.tidetable.node.feeds;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;

/**
 * Cuts an output's pages into batches that end where upstream epochs do. Only an epoch that is too large for a batch is split.
 *
 * <p>A record without a key says that a published table's epoch is unfinished: more of its changes follow. Such an epoch counts as
 * one with the next.
 */
final class WholeEpochs {
    /** @param whole whether the batch ends an epoch */
    record Cut(List<byte[]> events, OutputCursor cursor, boolean whole) {}

    private static final int LENGTH_BYTES = 3;

    /** About the memory that a record without a key takes here. It counts towards a batch, so that they cannot pile up. */
    private static final int MARK_BYTES = 256;

    private final LongPredicate fills;
    private final List<OutputRecord> records = new ArrayList<>();
    private final List<byte[]> events = new ArrayList<>();
    private final NavigableSet<Long> unfinished = new TreeSet<>();
    private OutputCursor read;
    private boolean drained;
    private boolean resumesUnfinished;

    /** @param fills whether that many bytes fill a batch */
    WholeEpochs(OutputCursor start, LongPredicate fills) {
        read = start;
        this.fills = fills;
    }

    /** For a start in the middle of an epoch, whose record without a key may lie before the start. */
    void resumeUnfinished() {
        resumesUnfinished = true;
    }

    /** Where the next page starts. */
    OutputCursor cursor() {
        return read;
    }

    boolean isEmpty() {
        return records.isEmpty();
    }

    void add(OutputPage page, UnaryOperator<byte[]> repack) {
        records.addAll(page.records());
        for (OutputRecord record : page.records()) {
            boolean isMark = record.keyBytes().length == 0;
            if (isMark || resumesUnfinished) unfinished.add(record.epoch());
            resumesUnfinished = false;
            events.add(isMark ? new byte[0] : repack.apply(record.fields().packed()));
        }
        read = page.next();
        drained = page.backlog() == 0;
    }

    /** The records that neither end an epoch nor fill a batch go on waiting. */
    List<Cut> takeBatches() {
        List<Cut> cuts = new ArrayList<>();
        for (Optional<Cut> cut = next(); cut.isPresent(); cut = next()) cuts.add(cut.get());
        return cuts;
    }

    private Optional<Cut> next() {
        int count = 0;
        int ofWholeEpochs = 0;
        long bytes = 0;
        while (count < records.size() && !fills.test(bytes)) {
            int length = events.get(count++).length;
            bytes += length == 0 ? MARK_BYTES : LENGTH_BYTES + length;
            if (endsEpoch(count)) ofWholeEpochs = count;
        }
        if (ofWholeEpochs > 0) return Optional.of(take(ofWholeEpochs, true));
        return fills.test(bytes) ? Optional.of(take(count, false)) : Optional.empty();
    }

    private boolean endsEpoch(int count) {
        long epoch = records.get(count - 1).epoch();
        // A gap between two records' epochs shows no finished epoch, since the epochs in it may have been aborted.
        if (unfinished.contains(epoch)) return count == records.size() && drained && epoch < read.completeEpoch();
        return epoch <= read.completeEpoch()
                && (count == records.size() || records.get(count).epoch() > epoch);
    }

    /** A split epoch keeps its last record back, so that the batch which ends the epoch is never empty. */
    private Cut take(int count, boolean whole) {
        int taken = whole || count < records.size() ? count : count - 1;
        var cut = new Cut(
                events.subList(0, taken).stream()
                        .filter(event -> event.length > 0)
                        .toList(),
                read.before(records.subList(taken, records.size())),
                whole);
        records.subList(0, taken).clear();
        events.subList(0, taken).clear();
        unfinished
                .headSet(records.isEmpty() ? Long.MAX_VALUE : records.getFirst().epoch())
                .clear();
        return cut;
    }
}
