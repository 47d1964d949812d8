package io.tidetable.core.wal;

import java.util.function.IntPredicate;

/** Finds the updates of one stamp by the hash of their request id. Few updates are ever looked for, so it catches up only then. */
final class IdIndex {
    /** With open addressing, at most half full: | hash: 32 | number + 1: 32 |. */
    private long[] slots = new long[1];

    private int indexed;

    /**
     * The first number that has the hash and passes the test, or -1.
     *
     * @param hashes by number, with a length that is a power of two
     */
    int find(int[] hashes, int count, int hash, IntPredicate test) {
        if (2 * count > slots.length) {
            slots = new long[2 * hashes.length];
            indexed = 0;
        }
        for (; indexed < count; indexed++) link(hashes[indexed], indexed);
        for (int slot = hash; ; slot++) {
            long linked = slots[slot & (slots.length - 1)];
            if (linked == 0) return -1;
            if ((int) (linked >>> 32) == hash && test.test((int) linked - 1)) return (int) linked - 1;
        }
    }

    /** Brings what {@link #find} looks at first into the cache. The caller must make some use of the result. */
    long load(int hash) {
        return slots[hash & (slots.length - 1)];
    }

    private void link(int hash, int number) {
        int slot = hash;
        while (slots[slot & (slots.length - 1)] != 0) slot++;
        slots[slot & (slots.length - 1)] = (long) hash << 32 | (number + 1);
    }
}
