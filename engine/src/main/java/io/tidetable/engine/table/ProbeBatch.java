package io.tidetable.engine.table;

import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Prefetcher;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Finds a batch's rows and brings them into the cache, a little ahead of the thread that uses them. While one step's
 * records are folded, the rows of the next step and the index slots of the one after are on their way from memory. A probe
 * is known by its address.
 *
 * <pre>
 *  0  hash of the key
 *  8  table
 * 12  reference to the newest version of a key with that hash, or 0
 * 16  that version's address
 * 24  its slot's size
 * </pre>
 */
public final class ProbeBatch {
    public static final int SIZE = 64;
    public static final int PROBE_BYTES = 32;

    private static final int STEP = Prefetcher.STEP;

    private static final int TABLE = 8;
    private static final int HEAD = 12;
    private static final int ROW = 16;
    private static final int CAPACITY = 24;

    private final MemorySegment probes = Memory.allocate((SIZE + 1) * PROBE_BYTES);
    private final long first = probes.address();
    private final Prefetcher prefetcher = new Prefetcher(SIZE * (2 + Prefetcher.LINES_AT_ENDS));
    private KeyIndex[] indexes = {};
    private int count;
    // How many probes have had their index slots asked for, and how many their rows.
    private int slotsAsked;
    private int rowsAsked;

    public static long hash(long probe) {
        return Memory.getLong(probe);
    }

    public static int table(long probe) {
        return Memory.getInt(probe + TABLE);
    }

    static int head(long probe) {
        return Memory.getInt(probe + HEAD);
    }

    static long row(long probe) {
        return Memory.getLong(probe + ROW);
    }

    static int capacity(long probe) {
        return Memory.getInt(probe + CAPACITY);
    }

    static void found(long probe, int head, RowHeap heap) {
        Memory.putInt(probe + HEAD, head);
        long place = heap.place(head);
        Memory.putLong(probe + ROW, RowHeap.address(place, head));
        Memory.putInt(probe + CAPACITY, RowHeap.capacityIn(place));
    }

    /** @param index up to {@link #SIZE}, which is for a row outside the batch */
    public long probe(int index) {
        return first + (long) index * PROBE_BYTES;
    }

    /** Returns the probe. */
    public long set(int index, int table, long hash) {
        long probe = probe(index);
        Memory.putLong(probe, hash);
        Memory.putLong(probe + TABLE, table);
        return probe;
    }

    /** Names the draft, bound to its partition, through which the next batch's rows of a table will be opened. */
    public void use(int table, RowDraft draft) {
        if (table >= indexes.length) indexes = Arrays.copyOf(indexes, table + 1);
        indexes[table] = draft.table().index;
        draft.trustProbes();
    }

    /** Starts on the first {@code count} probes. */
    public void start(int count) {
        this.count = count;
        slotsAsked = rowsAsked = 0;
        if (oneKey()) return;
        askSlots(3 * STEP);
        prefetcher.issue();
    }

    /** Returns the probe that is to be opened next. They are taken in order. */
    public long take(int index) {
        if (index + STEP >= rowsAsked && rowsAsked < count) step(index + 2 * STEP);
        return probe(index);
    }

    /** A hot key fills whole batches. Its row is in the cache, and is looked up once for them all. */
    private boolean oneKey() {
        long end = probe(count);
        for (long probe = first + PROBE_BYTES; probe < end; probe += PROBE_BYTES)
            if (hash(probe) != hash(first) || table(probe) != table(first)) return false;
        KeyIndex index = indexes[table(first)];
        int head = index.guess((int) hash(first));
        for (long probe = first; probe < end; probe += PROBE_BYTES) found(probe, head, index.heap);
        slotsAsked = rowsAsked = count;
        return true;
    }

    private void step(int limit) {
        askRows(limit);
        askSlots(limit + STEP);
        prefetcher.issue();
    }

    private void askSlots(int limit) {
        int end = Math.min(limit, count);
        for (long probe = probe(slotsAsked), last = probe(end); probe < last; probe += PROBE_BYTES)
            indexes[table(probe)].askFor((int) hash(probe), prefetcher);
        slotsAsked = end;
    }

    private void askRows(int limit) {
        int end = Math.min(limit, count);
        for (long probe = probe(rowsAsked), last = probe(end); probe < last; probe += PROBE_BYTES) {
            KeyIndex index = indexes[table(probe)];
            int head = index.guess((int) hash(probe));
            found(probe, head, index.heap);
            // With no branch for a missing row. After an import the compiler would take the other side for rare.
            long row = row(probe) | (probe & ((row(probe) - 1) >> 63));
            prefetcher.addEnds(row, Math.max(1, capacity(probe)));
        }
        rowsAsked = end;
    }
}
