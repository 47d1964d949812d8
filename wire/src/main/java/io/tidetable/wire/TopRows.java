package io.tidetable.wire;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/** The first rows in an order, among those that it is given. Each owner fills one, and the client merges them in another. */
public final class TopRows {
    /** Rows with equal values go by their keys' bytes, always ascending. NaN comes last in both directions. */
    public record Order(int field, boolean descending) {}

    /**
     * @param score made from the field's value, so that a row with a higher score comes first
     * @param text the value of a string or bytes field, of which the score has only the start
     * @param row the {@link Packed} fields that were asked for
     */
    public record Entry(long score, byte[] text, byte[] key, byte[] row) {
        long bytes() {
            return (long) text.length + key.length + row.length;
        }
    }

    private final int limit;
    private final Comparator<Entry> comparator;
    private final TreeSet<Entry> entries;
    private long bytes;
    private byte[] lastKey = {};
    private long leastScore = Long.MIN_VALUE;

    public TopRows(Order order, int limit) {
        this.limit = limit;
        comparator = (a, b) -> {
            if (a.score != b.score) return Long.compare(b.score, a.score);
            int byText = Arrays.compareUnsigned(a.text, b.text);
            if (byText != 0) return order.descending ? -byText : byText;
            return Arrays.compareUnsigned(a.key, b.key);
        };
        entries = new TreeSet<>(comparator);
    }

    /** No row with a lower score can get in any more. */
    public long leastScore() {
        return leastScore;
    }

    /** The key of the row that has the least score, or nothing while there is room for any row. */
    public byte[] lastKey() {
        return lastKey;
    }

    /** Whether the entry would get in. Its fields do not matter, so a caller can ask before it packs them. */
    public boolean admits(Entry entry) {
        return !isFull() || comparator.compare(entry, entries.last()) < 0;
    }

    /** Adding a row again changes nothing. */
    public void add(Entry entry) {
        if (!entries.add(entry)) return;
        bytes += entry.bytes();
        while (entries.size() > limit || bytes - entries.last().bytes() > Limits.PAGE_BYTES) {
            bytes -= entries.last().bytes();
            entries.pollLast();
        }
        if (!isFull()) return;
        leastScore = entries.last().score;
        lastKey = entries.last().key;
    }

    /** Whether the first rows take more than a page may. Rows beyond the one that passes that size are not kept. */
    public boolean isTooLarge() {
        return bytes > Limits.PAGE_BYTES;
    }

    public List<Entry> entries() {
        return List.copyOf(entries);
    }

    private boolean isFull() {
        return entries.size() == limit || isTooLarge();
    }
}
