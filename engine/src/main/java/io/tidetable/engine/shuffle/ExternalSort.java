package io.tidetable.engine.shuffle;

import io.tidetable.core.spi.spill.Block;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Bytes;
import io.tidetable.engine.memory.Memory;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Sorts more records by their ranks than memory holds. Each part is sorted by itself and spilled, and the sorted parts are then
 * merged. Records have the header of {@link StreamOrder}.
 */
public final class ExternalSort {
    /** The most sorted parts that are merged at once. A page of each is in memory meanwhile. */
    private static final int FAN_IN = 64;

    /** The records of one sorted part that have not been merged yet. */
    private final class Sorted implements Comparable<Sorted> {
        private final Queue<Block> pages = new ArrayDeque<>();
        private byte[] bytes = {};
        private int at;

        /** Returns whether a record is left. */
        boolean load() {
            if (at < bytes.length) return true;
            if (pages.isEmpty()) return false;
            bytes = pages.remove().read();
            at = 0;
            return true;
        }

        int number(int index) {
            return Bytes.getInt(bytes, at + (1 + index) * Integer.BYTES);
        }

        @Override
        public int compareTo(Sorted other) {
            int order = 0;
            for (int i = 0; order == 0 && i < numbers; i++) order = Integer.compare(number(i), other.number(i));
            return order;
        }
    }

    private final int numbers;
    private final int headerBytes;
    private final int[] lastRank;
    private final RoundBudget budget;
    private final Buffer page;
    private final RankSort sort = new RankSort();
    private final Queue<Sorted> waiting = new ArrayDeque<>();
    private final Queue<Sorted> merging = new PriorityQueue<>();

    /**
     * @param numbers how many each rank has
     * @param page room to work in
     */
    public ExternalSort(int numbers, RoundBudget budget, Buffer page) {
        this.numbers = numbers;
        this.budget = budget;
        this.page = page;
        headerBytes = (1 + numbers) * Integer.BYTES;
        lastRank = new int[numbers];
    }

    /** Adds a part, in any order. Call it before the first {@link #next}. */
    public void add(Buffer records) {
        for (long at = records.start(); at < records.end(); at += headerBytes + Memory.getInt(at)) sort.add(at);
        sort.sort(numbers);
        var sorted = new Sorted();
        for (int i = 0; i < sort.size(); ) {
            for (page.truncate(0); i < sort.size() && page.size() < pageBytes(); i++)
                page.add(sort.header(i), headerBytes + Memory.getInt(sort.header(i)));
            sorted.pages.add(budget.spill(page.toArray()));
        }
        sort.clear();
        waiting.add(sorted);
    }

    /** Fills the buffer with the next part in order, and returns whether there was one. */
    public boolean next(Buffer out) {
        while (waiting.size() > FAN_IN) {
            open(FAN_IN);
            var longer = new Sorted();
            while (!budget.overflowed() && merge(page, pageBytes(), false))
                longer.pages.add(budget.spill(page.toArray()));
            if (budget.overflowed()) return false;
            waiting.add(longer);
        }
        open(waiting.size());
        return merge(out, budget.partBytes, false);
    }

    /** As {@link #next}, but takes only records with the rank of the last one that was taken. */
    public boolean nextOfSameRank(Buffer out) {
        return merge(out, budget.partBytes, true);
    }

    private void open(int parts) {
        for (int i = 0; i < parts; i++) {
            Sorted sorted = waiting.remove();
            if (sorted.load()) merging.add(sorted);
        }
    }

    private boolean merge(Buffer out, int enoughBytes, boolean sameRank) {
        out.truncate(0);
        while (!merging.isEmpty() && out.size() < enoughBytes && (!sameRank || nextHasLastRank())) {
            Sorted first = merging.remove();
            for (int i = 0; i < numbers; i++) lastRank[i] = first.number(i);
            int length = headerBytes + Bytes.getInt(first.bytes, first.at);
            out.add(first.bytes, first.at, length);
            first.at += length;
            if (first.load()) merging.add(first);
        }
        return out.size() > 0;
    }

    private boolean nextHasLastRank() {
        for (int i = 0; i < numbers; i++) if (merging.element().number(i) != lastRank[i]) return false;
        return true;
    }

    private int pageBytes() {
        return Math.ceilDiv(budget.partBytes, FAN_IN);
    }
}
