package io.tidetable.node.feeds;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;

/** Cuts an output's pages into batches that end where upstream epochs do. Only an epoch that is too large for a batch is split. */
final class WholeEpochs {
    /** @param whole whether the batch ends an epoch */
    record Cut(List<byte[]> events, OutputCursor cursor, boolean whole) {}

    private static final int LENGTH_BYTES = 3;

    private final LongPredicate fills;
    private final List<OutputRecord> records = new ArrayList<>();
    private final List<byte[]> events = new ArrayList<>();
    private OutputCursor read;
    private boolean drained;
    private long lastUnfinished;

    /** @param fills whether that many bytes fill a batch */
    WholeEpochs(OutputCursor start, LongPredicate fills) {
        read = start;
        this.fills = fills;
    }

    /** No batch may end with that epoch or an earlier one, since the upstream has left some of their changes to later epochs. */
    void unfinishedThrough(long epoch) {
        lastUnfinished = epoch;
    }

    /** Where the next page starts. */
    OutputCursor cursor() {
        return read;
    }

    /** The batches that were taken have all records of this epoch and of earlier ones. */
    long takenThrough() {
        return read.before(records).completeEpoch();
    }

    boolean isEmpty() {
        return records.isEmpty();
    }

    void add(OutputPage page, UnaryOperator<byte[]> repack) {
        records.addAll(page.records());
        page.records().forEach(record -> events.add(repack.apply(record.fields().packed())));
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
            bytes += LENGTH_BYTES + events.get(count++).length;
            if (endsEpoch(count)) ofWholeEpochs = count;
        }
        if (ofWholeEpochs > 0) return Optional.of(take(ofWholeEpochs, true));
        return fills.test(bytes) ? Optional.of(take(count, false)) : Optional.empty();
    }

    private boolean endsEpoch(int count) {
        long epoch = records.get(count - 1).epoch();
        if (epoch <= lastUnfinished) return count == records.size() && drained && lastUnfinished < read.completeEpoch();
        return epoch <= read.completeEpoch()
                && (count == records.size() || records.get(count).epoch() > epoch);
    }

    /** A split epoch keeps its last record back, so that the batch which ends the epoch is never empty. */
    private Cut take(int count, boolean whole) {
        int taken = whole || count < records.size() ? count : count - 1;
        var cut = new Cut(
                List.copyOf(events.subList(0, taken)), read.before(records.subList(taken, records.size())), whole);
        records.subList(0, taken).clear();
        events.subList(0, taken).clear();
        return cut;
    }
}
