package io.tidetable.core.scan;

import io.tidetable.core.spi.engine.TableReader;
import io.tidetable.wire.Reply;
import io.tidetable.wire.TopRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Finds the first rows of some partitions in an order. Each partition goes through these stages, and leaves as soon as none of its
 * other rows can get in. All partitions pass a stage before any starts the next, so that the bar is as high as it can be.
 *
 * <pre>
 * HINTS -> SCAN     if the job ranks by the field
 * SCAN              otherwise
 * </pre>
 *
 * A partition whose hints did not suffice gets new ones, if it needs them, after the answer.
 */
final class TopSearch implements Search {

    private record Candidate(TableReader reader, long highestScore) implements Comparable<Candidate> {
        @Override
        public int compareTo(Candidate other) {
            return Long.compare(other.highestScore, highestScore);
        }
    }

    private final List<TableReader> readers;
    private final TopRows.Order order;
    private final TopRows top;
    private final boolean hinted;
    private final int hints;
    private final long epoch;
    private Queue<Candidate> byHints = new PriorityQueue<>();
    private final Deque<Candidate> toScan = new ArrayDeque<>();
    private final Deque<TableReader> unhinted = new ArrayDeque<>();

    /** Where the scan of the first partition goes on. */
    private long rank;

    private boolean begun;

    /** @param spareHints as in {@link Ranking} */
    TopSearch(List<TableReader> readers, TopRows.Order order, int limit, int spareHints, long epoch) {
        this.readers = readers;
        this.order = order;
        hinted = spareHints > 0;
        this.epoch = epoch;
        top = new TopRows(order, limit);
        hints = spareHints + 2 * Math.ceilDiv(limit, readers.size());
    }

    @Override
    public boolean step() {
        if (!begun) begin();
        for (long keys = 0; keys < KEYS_PER_STEP && !isFinished(); ) {
            Candidate next = byHints.isEmpty() ? toScan.getFirst() : byHints.element();
            long before = next.reader.keysRead();
            if (byHints.isEmpty()) scan(next);
            else offerHinted(next);
            keys += KEYS_PER_PARTITION + next.reader.keysRead() - before;
        }
        return isFinished();
    }

    private boolean isFinished() {
        return byHints.isEmpty() && toScan.isEmpty();
    }

    private void begin() {
        begun = true;
        List<Candidate> all = new ArrayList<>(readers.size());
        for (TableReader reader : readers)
            all.add(new Candidate(reader, hinted ? reader.highestScore(order) : Long.MAX_VALUE));
        if (hinted) byHints = new PriorityQueue<>(all);
        else toScan.addAll(all);
    }

    private void offerHinted(Candidate best) {
        if (best.highestScore < top.leastScore()) {
            byHints.clear();
            return;
        }
        best.reader.offerHinted(order, top);
        toScan.add(byHints.remove());
    }

    private void scan(Candidate first) {
        if (first.highestScore >= top.leastScore() && !first.reader.hintsSuffice(top)) {
            rank = first.reader.offer(order, rank, top);
            if (rank != Reply.Part.END) return;
            if (hinted) unhinted.add(first.reader);
        }
        toScan.removeFirst();
        rank = 0;
    }

    @Override
    public boolean hasFollowUp() {
        return !unhinted.isEmpty();
    }

    @Override
    public boolean followUp() {
        for (long keys = 0; keys < KEYS_PER_STEP && !unhinted.isEmpty(); ) {
            TableReader reader = unhinted.getFirst();
            long before = reader.keysRead();
            if (!reader.buildHints(order, hints)) unhinted.removeFirst();
            keys += KEYS_PER_PARTITION + reader.keysRead() - before;
        }
        return unhinted.isEmpty();
    }

    @Override
    public Reply reply(long id, boolean stale, int catalogVersion) {
        return new Reply.Top(id, epoch, stale, catalogVersion, top.entries());
    }
}
