package io.tidetable.engine.window;

import java.util.Arrays;

/** The slots that are in use, at a cost that goes by their number: most keys use a few of the thousands. */
final class UsedSlots {
    private static final int FEW = 12;

    private final int[] slots = new int[Cells.SLOTS];
    private final long[] bits = new long[Cells.SLOTS / Long.SIZE];
    private int size;

    /** For a slot that is not in use yet. */
    void add(int slot) {
        slots[size++] = slot;
    }

    int size() {
        return size;
    }

    int get(int index) {
        return slots[index];
    }

    void sort() {
        if (size <= FEW) {
            Arrays.sort(slots, 0, size);
            return;
        }
        for (int i = 0; i < size; i++) bits[slots[i] >>> 6] |= 1L << slots[i];
        for (int word = 0, next = 0; next < size; bits[word++] = 0)
            for (long left = bits[word]; left != 0; left &= left - 1)
                slots[next++] = word << 6 | Long.numberOfTrailingZeros(left);
    }

    void clear() {
        size = 0;
    }
}
