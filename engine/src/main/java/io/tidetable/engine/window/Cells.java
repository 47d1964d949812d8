package io.tidetable.engine.window;

import io.tidetable.engine.memory.Memory;
import java.util.Arrays;

/**
 * Sorts loose cells into their panes. A <b>pane</b> is what one field of a window has of one step, and a <b>cell</b> is a part of that,
 * such as one bucket of a histogram. A record gives each field a cell or two. Records between stages and the logs of rows hold cells thus:
 *
 * <pre>| 0: 1 | the field's tag: 18 | step: 32 | slot: 13 | value: 64 |</pre>
 */
final class Cells {
    static final int BYTES = 2 * Long.BYTES;
    static final int SLOT_BITS = 13, STEP_BITS = 32, TAG_BITS = 18;
    static final int SLOTS = 1 << SLOT_BITS;
    static final long LAST_STEP = (1L << STEP_BITS) - 1;

    private static final int NONE = -1;
    private static final int FIRST_PLACES = 16;

    private int size;
    private int[] slots = new int[0];
    private long[] values = new long[0];
    /** For each cell, the one before it in its pane. */
    private int[] earlier = new int[0];

    private int paneCount;
    private long[] panes = new long[FIRST_PLACES];
    /** A hash table of each pane and its last cell, in the places up to the mask. */
    private long[] keys = new long[FIRST_PLACES];

    private int[] lasts = new int[FIRST_PLACES];
    private int mask;

    static long pane(int tag, long step) {
        return (long) tag << STEP_BITS | step;
    }

    static int tagOf(long pane) {
        return (int) (pane >>> STEP_BITS);
    }

    static long stepOf(long pane) {
        return pane & LAST_STEP;
    }

    static long paneAt(long cell) {
        return Memory.getLong(cell) >>> SLOT_BITS;
    }

    static int slotAt(long cell) {
        return (int) Memory.getLong(cell) & (SLOTS - 1);
    }

    static long valueAt(long cell) {
        return Memory.getLong(cell + Long.BYTES);
    }

    void clear() {
        size = paneCount = 0;
        mask = FIRST_PLACES - 1;
        Arrays.fill(lasts, 0, FIRST_PLACES, NONE);
    }

    /** Adds the cells in that many bytes, moved on by a number of steps. */
    void add(long address, int bytes, long steps) {
        int needed = size + bytes / BYTES;
        if (needed > slots.length) {
            slots = Arrays.copyOf(slots, 2 * needed);
            values = Arrays.copyOf(values, 2 * needed);
            earlier = Arrays.copyOf(earlier, 2 * needed);
        }
        for (long at = address; size < needed; at += BYTES, size++) {
            int place = enter(paneAt(at) + steps);
            slots[size] = slotAt(at);
            values[size] = valueAt(at);
            earlier[size] = lasts[place];
            lasts[place] = size;
        }
    }

    /** Puts the panes in ascending order, and returns how many there are. */
    int sort() {
        Arrays.sort(panes, 0, paneCount);
        return paneCount;
    }

    int size() {
        return size;
    }

    int paneCount() {
        return paneCount;
    }

    /** {@link #LAST_STEP} if there are no cells. */
    long oldestStep() {
        long oldest = LAST_STEP;
        for (int i = 0; i < paneCount; i++) oldest = Math.min(oldest, stepOf(panes[i]));
        return oldest;
    }

    long pane(int index) {
        return panes[index];
    }

    void feed(long pane, CellSink sink) {
        for (int cell = lasts[place(pane)]; cell != NONE; cell = earlier[cell]) sink.add(slots[cell], values[cell]);
    }

    /** Feeds the fewest cells that stand for the pane's, by ascending slot. */
    void feedMerged(long pane, Aggregate spare, CellSink sink) {
        int last = lasts[place(pane)];
        if (earlier[last] == NONE) {
            sink.add(slots[last], values[last]);
            return;
        }
        spare.clear();
        feed(pane, spare);
        spare.drain(sink);
    }

    private int enter(long pane) {
        int place = place(pane);
        if (lasts[place] != NONE) return place;
        if (2 * paneCount > mask) {
            grow();
            place = place(pane);
        }
        keys[place] = panes[paneCount++] = pane;
        return place;
    }

    private int place(long pane) {
        int place = (int) ((pane * 0x9e3779b97f4a7c15L) >>> 40) & mask;
        while (lasts[place] != NONE && keys[place] != pane) place = (place + 1) & mask;
        return place;
    }

    private void grow() {
        int[] kept = new int[paneCount];
        for (int i = 0; i < paneCount; i++) kept[i] = lasts[place(panes[i])];
        mask = 4 * mask + 3;
        if (mask >= keys.length) {
            keys = new long[mask + 1];
            lasts = new int[mask + 1];
            panes = Arrays.copyOf(panes, mask + 1);
        }
        Arrays.fill(lasts, 0, mask + 1, NONE);
        for (int i = 0; i < paneCount; i++) {
            int place = place(panes[i]);
            keys[place] = panes[i];
            lasts[place] = kept[i];
        }
    }
}
