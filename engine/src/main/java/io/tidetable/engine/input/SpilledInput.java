package io.tidetable.engine.input;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.shuffle.Combiner;
import io.tidetable.engine.shuffle.ExternalSort;
import io.tidetable.engine.shuffle.Outbox;
import io.tidetable.engine.shuffle.RoundBudget;
import io.tidetable.engine.shuffle.Runs;
import io.tidetable.engine.shuffle.StreamOrder;
import io.tidetable.engine.tuple.RecordStore;

/**
 * Gathers one partition's input a part at a time, for a round whose input does not fit in memory. The records are the same, and in
 * the same order, as if the {@link Gatherer} had taken them all at once.
 */
final class SpilledInput {
    /** A merged record is ranked by its stage and its key's hash. */
    private static final int MERGED_RANK_NUMBERS = 2;

    private static final int MERGED_HEADER_BYTES = (1 + MERGED_RANK_NUMBERS) * Integer.BYTES;

    /** The runs of one bucket that have not been read yet. */
    private final class Bucket {
        final ExternalSort sort;
        final int first;
        final int limit;
        int from;
        int next;

        Bucket(int bucket, int rankNumbers) {
            sort = new ExternalSort(rankNumbers, budget, gatherer.page);
            first = next = runs.first(bucket);
            limit = runs.first(bucket + 1);
        }

        /** Reads the next part, and returns whether there was one. */
        boolean read() {
            if (next == limit) return false;
            from = next;
            next = runs.read(from, limit, budget.partBytes, received);
            return true;
        }

        boolean isOnePart() {
            return from == first && next == limit;
        }
    }

    private final Gatherer gatherer;
    private final Buffer received;
    private final Runs runs;
    private final int round;
    private final RoundBudget budget;
    private final Bucket ordered;
    private final Bucket partials;

    SpilledInput(Gatherer gatherer, Runs runs, int round, int partition, RoundBudget budget) {
        this.gatherer = gatherer;
        this.runs = runs;
        this.round = round;
        this.budget = budget;
        received = gatherer.received;
        ordered = new Bucket(Outbox.orderedBucket(partition), StreamOrder.rankNumbers(round));
        partials = new Bucket(Outbox.partialBucket(partition), MERGED_RANK_NUMBERS);
    }

    /** Gives the gatherer a part of the input, or only sorts one. Returns false at the input's end. */
    boolean step() {
        return stepOrdered() || stepPartials();
    }

    private boolean stepOrdered() {
        StreamOrder order = gatherer.streamOrder;
        if (!ordered.read()) {
            if (!ordered.sort.next(received)) return false;
            order.takeSorted(round, received, gatherer.packed);
        } else if (!order.needed) gatherer.packed.add(received.start(), received.size());
        else if (round == 0) order.takeInOrder(runs, ordered.from, ordered.next, received, gatherer.packed);
        else if (ordered.isOnePart()) order.takeSorted(round, received, gatherer.packed);
        else ordered.sort.add(received);
        return true;
    }

    /** Sorting brings all partial results of a key into one part, so its stage still gets one record for the key. */
    private boolean stepPartials() {
        if (!partials.read()) {
            if (!partials.sort.next(gatherer.ranked)) return false;
            receiveWholeKeys(gatherer.ranked);
            gatherer.mergeReceived();
        } else if (partials.isOnePart()) gatherer.mergeReceived();
        else partials.sort.add(mergeAndRank(gatherer.combiner, gatherer.ranked));
        return true;
    }

    /** Takes a sorted part, and the rest of its last key. That may be far more than a part, and is then merged as it comes. */
    private void receiveWholeKeys(Buffer ranked) {
        received.truncate(0);
        do {
            receive(ranked);
            if (received.size() > 2L * budget.partBytes) {
                mergeAndRank(gatherer.combiner, ranked);
                received.truncate(0);
                receive(ranked);
            }
        } while (partials.sort.nextOfSameRank(ranked));
    }

    private void receive(Buffer ranked) {
        for (long at = ranked.start(); at < ranked.end(); at += MERGED_HEADER_BYTES + Memory.getInt(at))
            received.add(at + MERGED_HEADER_BYTES, Memory.getInt(at));
    }

    private Buffer mergeAndRank(Combiner combiner, Buffer out) {
        combiner.clear();
        combiner.mergePartials(received);
        out.truncate(0);
        for (int i = 0; i < combiner.merged.size(); i++) {
            long entry = combiner.merged.entry(i);
            int start = out.size();
            out.endAt(out.reserve(MERGED_HEADER_BYTES) + MERGED_HEADER_BYTES);
            out.addSmall(RecordStore.weight(entry));
            out.addSmall(RecordStore.stage(entry));
            combiner.record(entry).encode(out);
            long header = out.start() + start;
            Memory.putInt(header, out.size() - start - MERGED_HEADER_BYTES);
            Memory.putInt(header + Integer.BYTES, RecordStore.stage(entry));
            // A rank is not negative. This one rises with the signed hash, by which the gatherer orders merged records.
            Memory.putInt(header + 2 * Integer.BYTES, ((int) RecordStore.hash(entry) ^ Integer.MIN_VALUE) >>> 1);
        }
        return out;
    }
}
