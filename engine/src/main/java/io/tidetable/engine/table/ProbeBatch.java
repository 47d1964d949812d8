package io.tidetable.engine.table;

import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;

/**
 * Brings a batch of rows into the cache before they are folded. Java has no prefetch, so it loads from them in tight
 * loops, whose misses overlap: first the index slots, then the rows, then the free slots that their copies will take.
 */
public final class ProbeBatch {
    public static final int SIZE = 64;

    private static final int LINE = 64;
    private static final int MOST_BYTES = 320;

    private final long[] addresses = new long[2 * SIZE];
    private final int[] probes = new int[SIZE];

    @SuppressWarnings("UnusedVariable") // Keeps the loads from being optimised away.
    private long sink;

    /** Warms the rows with those hashes, out of the first {@code count}, whose entry in {@code tables} is {@code table}. */
    public void touch(RowEditor editor, int table, int[] tables, long[] hashes, int count) {
        VersionedTable rows = editor.table();
        int slots = 0;
        for (int i = 0; i < count; i++)
            if (tables[i] == table) addresses[slots++] = rows.index.homeSlot((int) hashes[i]);
        load(slots, 0);
        int found = 0;
        int least = MOST_BYTES;
        for (int i = 0; i < count; i++) {
            if (tables[i] != table) continue;
            long guess = rows.index.guess((int) hashes[i]);
            probes[i] = KeyIndex.hash(guess);
            int head = (int) guess;
            if (head == 0) continue;
            addresses[found++] = rows.heap.address(head);
            least = Math.min(least, rows.heap.capacity(head));
        }
        for (int n = 0, fresh; n < slots && !editor.overwrites() && (fresh = rows.heap.upcoming(n)) != 0; n++) {
            addresses[found++] = rows.heap.address(fresh);
            least = Math.min(least, rows.heap.capacity(fresh));
        }
        load(found, least - 1);
    }

    /** Where in the index that row of the batch was seen. */
    public int probe(int index) {
        return probes[index];
    }

    /** Warms the versions of the next entries: their headers, or if {@code whole} their first lines. */
    void touchVersions(VersionedTable table, Longs entries, int from, boolean whole) {
        int count = Math.min(SIZE, entries.size() - from);
        int least = whole ? MOST_BYTES : 1;
        for (int i = 0; i < count; i++) {
            int version = (int) entries.get(from + i);
            addresses[i] = table.heap.address(version);
            least = Math.min(least, table.heap.capacity(version));
        }
        load(count, least - 1);
    }

    /** Loads each line from every address up to {@code last} bytes after it. */
    private void load(int count, int last) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            long address = addresses[i];
            sum += Memory.getByte(address);
            if (last >= LINE) sum += Memory.getByte(address + LINE);
            if (last >= 2 * LINE) sum += Memory.getByte(address + 2 * LINE);
            if (last >= 3 * LINE) sum += Memory.getByte(address + 3 * LINE);
            if (last >= 4 * LINE) sum += Memory.getByte(address + 4 * LINE);
            sum += Memory.getByte(address + last);
        }
        sink += sum;
    }
}
