package io.tidetable.engine.window;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;

/**
 * Counts values for a quantile. A cell's slot is a bucket, of which each doubling of the value has 32. Negative values mirror the others.
 * Its summary is, in bytes:
 *
 * <pre>| all counts: 8 | where the buckets end: 8 | by ascending slot, each slot above its count: 8 | spare room |</pre>
 */
final class Histogram implements Aggregate {
    private static final int BITS = 5;
    private static final int ZERO = 2048;
    private static final int TOTAL = 0, END = 8, BUCKETS = 16;
    private static final int COUNT_BITS = 48;
    /** Keeps a product such as 0.07 x 100, which comes out a little above 7, from being rounded up. */
    private static final double SHRINK = 1 - 1e-14;

    private final long[] counts = new long[Cells.SLOTS];
    private final UsedSlots used = new UsedSlots();
    private long total;

    static void cellsOf(long value, CellSink sink) {
        sink.add(value >= 0 ? ZERO + bucket(value) : ZERO - 1 - bucket(~value), 1);
    }

    static boolean hasCell(int slot, long count) {
        int buckets = bucket(Long.MAX_VALUE) + 1;
        return slot >= ZERO - buckets && slot < ZERO + buckets && count > 0 && count < 1L << COUNT_BITS;
    }

    private static int bucket(long value) {
        int shift = Math.max(0, Long.SIZE - 1 - BITS - Long.numberOfLeadingZeros(value));
        return (shift << BITS) + (int) (value >>> shift);
    }

    private static long middle(int bucket) {
        int shift = Math.max(0, (bucket >>> BITS) - 1);
        return ((long) (bucket - (shift << BITS)) << shift) + ((1L << shift) >>> 1);
    }

    @Override
    public void clear() {
        for (int i = 0; i < used.size(); i++) counts[used.get(i)] = 0;
        used.clear();
        total = 0;
    }

    @Override
    public void absorb(PaneReader in, PaneWriter out) {
        while (in.next()) add(in.slot(), in.value());
        in.copyLast(out);
    }

    @Override
    public void add(int slot, long value) {
        if (counts[slot] == 0) used.add(slot);
        counts[slot] += value;
        total += value;
    }

    @Override
    public void drain(CellSink sink) {
        used.sort();
        for (int i = 0; i < used.size(); i++) sink.add(used.get(i), counts[used.get(i)]);
    }

    @Override
    public void summarize(Buffer out) {
        int header = out.size();
        out.addLong(total);
        out.addLong(0);
        used.sort();
        for (int i = 0; i < used.size(); i++) out.addLong((long) used.get(i) << COUNT_BITS | counts[used.get(i)]);
        int end = out.size() - header;
        Memory.putLong(out.start() + header + END, end);
        Summary.blank(out, (2 + end / Long.BYTES / 4) * Long.BYTES);
    }

    @Override
    public boolean update(Summary summary, int slot, long value) {
        int end = summary.getInt(END);
        int at = BUCKETS;
        for (int count = (end - BUCKETS) / Long.BYTES; count > 0; ) {
            int half = count / 2;
            boolean below = summary.getLong(at + half * Long.BYTES) >>> COUNT_BITS < slot;
            at += below ? (half + 1) * Long.BYTES : 0;
            count = below ? count - half - 1 : half;
        }
        if (at < end && summary.getLong(at) >>> COUNT_BITS == slot) {
            summary.putLong(at, summary.getLong(at) + value);
        } else {
            if (end == summary.size()) return false;
            summary.insertLong(at, end, (long) slot << COUNT_BITS | value);
            summary.putInt(END, end + Long.BYTES);
        }
        summary.putLong(TOTAL, summary.getLong(TOTAL) + value);
        return true;
    }

    /** It counts from the top, since most quantiles that jobs ask for are high ones. */
    @Override
    public long result(Summary summary, double share) {
        long all = summary.getLong(TOTAL);
        long above = all - Math.max(1, (long) Math.ceil(share * all * SHRINK));
        for (int at = summary.getInt(END) - Long.BYTES; at >= BUCKETS; at -= Long.BYTES) {
            long bucket = summary.getLong(at);
            int slot = (int) (bucket >>> COUNT_BITS);
            above -= bucket & ((1L << COUNT_BITS) - 1);
            if (above < 0) return slot >= ZERO ? middle(slot - ZERO) : ~middle(ZERO - 1 - slot);
        }
        return 0;
    }
}
