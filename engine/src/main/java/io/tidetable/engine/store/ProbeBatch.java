package io.tidetable.engine.store;

import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Warmer;
import io.tidetable.engine.store.row.KeyIndex;
import io.tidetable.engine.store.row.RowHeap;
import io.tidetable.engine.store.row.Version;
import java.lang.foreign.MemorySegment;

/**
 * Finds a batch of rows and brings them into the cache before they are used. Java has no prefetch, so it loads from them
 * in tight loops, whose misses overlap: first the index slots, then the rows. A probe is known by its address.
 *
 * <pre>
 *  0  hash of the key
 *  8  table
 * 12  reference to the newest version of a key with that hash, or 0
 * 16  that version's address; until it is found, the place of the index's segment
 * 24  its slot's size
 * </pre>
 */
public final class ProbeBatch {
    public static final int SIZE = 256;
    public static final int PROBE_BYTES = 32;

    private static final int TABLE = 8;
    private static final int HEAD = 12;
    private static final int ROW = 16;
    private static final int CAPACITY = 24;
    private static final int WHOLE_BYTES_PER_PROBE = 256;

    private final MemorySegment probes = Memory.allocate((SIZE + 1L) * PROBE_BYTES);
    private final long first = probes.address();
    private final Warmer warmer = new Warmer(SIZE);

    /** The place of the last index that was loaded whole. */
    private long wholeSegment;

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

    /** Returns the version's address. */
    static long found(long probe, int head, long place) {
        long row = RowHeap.address(place, head);
        Memory.putInt(probe + HEAD, head);
        Memory.putLong(probe + ROW, row);
        Memory.putInt(probe + CAPACITY, RowHeap.capacityIn(place));
        return row;
    }

    /** @param index up to {@link #SIZE}, which is for a row outside the batch */
    public long probe(int index) {
        return first + (long) index * PROBE_BYTES;
    }

    /** Returns the probe. */
    public long set(int index, int table, long hash) {
        return aim(probe(index), table, hash);
    }

    public static long aim(long probe, int table, long hash) {
        Memory.putLong(probe, hash);
        Memory.putLong(probe + TABLE, table);
        return probe;
    }

    /** Finds and warms the rows of the draft's table among the first {@code count}. */
    public void touch(RowDraft draft, int table, int count) {
        KeyIndex index = draft.table().index;
        RowHeap heap = draft.table().heap;
        long end = probe(count);
        draft.trustProbes();
        if (oneKey(end)) {
            int head = index.guess((int) hash(first));
            for (long probe = first; probe != end; probe += PROBE_BYTES) found(probe, head, heap.place(head));
            return;
        }

        long[] directory = index.directory();
        boolean whole = directory.length == 1 && loadsWhole(directory[0], count);
        for (long probe = first; probe != end; probe += PROBE_BYTES) {
            if (table(probe) != table) continue;
            int hash = (int) hash(probe);
            long segment = KeyIndex.placeIn(directory, hash);
            Memory.putLong(probe + ROW, segment);
            if (!whole) warmer.add(KeyIndex.slot(segment, hash), KeyIndex.USUAL_PROBE_BYTES);
        }
        long[] pages = heap.places();
        warmer.load(pages, count);
        warmer.load();
        touchRows(pages, table, end);
    }

    /** After {@link #touch}: has the draft fetch the cold rows together, and not one by one. */
    public void expectCold(RowDraft draft, int table, int count) {
        Stubs stubs = draft.table().stubs;
        if (!stubs.any()) return;
        Longs hashes = new Longs();
        for (long probe = first; probe != probe(count); probe += PROBE_BYTES) {
            if (table(probe) == table && head(probe) != 0 && Version.isStub(Version.form(row(probe))))
                hashes.add(KeyIndex.entry((int) hash(probe), 0));
        }
        if (!hashes.isEmpty()) stubs.expect(hashes);
    }

    /** Loads all of a small index if that many probes would miss a good part of it, and returns whether it is in the cache. */
    private boolean loadsWhole(long segment, int count) {
        if (KeyIndex.bytes(segment) > count * WHOLE_BYTES_PER_PROBE) return false;
        if (segment != wholeSegment) warmer.loadWhole(KeyIndex.slot(segment, 0), KeyIndex.bytes(segment));
        wholeSegment = segment;
        return true;
    }

    private void touchRows(long[] pages, int table, long end) {
        Warmer rows = warmer;

        for (long probe = first; probe != end; probe += PROBE_BYTES) {
            int head = table(probe) == table ? KeyIndex.guess(row(probe), (int) hash(probe)) : 0;
            if (head == 0) continue;
            long place = RowHeap.placeIn(pages, head);
            rows.add(found(probe, head, place), RowHeap.capacityIn(place));
        }
        rows.load();
    }

    /** A hot key fills whole batches. Its row is in the cache, and is looked up once for them all. */
    private boolean oneKey(long end) {
        for (long probe = first + PROBE_BYTES; probe < end; probe += PROBE_BYTES)
            if (hash(probe) != hash(first) || table(probe) != table(first)) return false;
        return true;
    }
}
