package io.tidetable.core.wal;

import java.util.Arrays;

/**
 * Shows with one probe that this node has never logged a request id, which spares a first try the look-ups in the pending updates
 * and in its partition's idempotency table. Every try of a made-up id names the same epoch of birth, so there is a set of hashes
 * for each of the latest births. See journal/flat-updates.md.
 */
final class RecentIds {
    private static final int BIRTHS = 32;
    private static final int MIN_SLOTS = 16;

    private static final class Born {
        long birth = -1;
        /** With open addressing, at most half full. A free slot is 0. */
        int[] hashes = new int[MIN_SLOTS];

        int count;

        /** By the high bits, which spread consecutive ids evenly. */
        int home(int hash) {
            return hash >>> Integer.numberOfLeadingZeros(hashes.length - 1);
        }

        int slotOf(int hash) {
            int slot = home(hash);
            while (hashes[slot] != 0 && hashes[slot] != hash) slot = (slot + 1) & (hashes.length - 1);
            return slot;
        }

        void add(int hash) {
            hashes[slotOf(hash)] = hash;
            if (++count <= hashes.length / 2) return;
            int[] full = hashes;
            hashes = new int[2 * full.length];
            for (int kept : full) if (kept != 0) hashes[slotOf(kept)] = kept;
        }

        /** Keeps its room if the last birth has used much of it. */
        void moveTo(long later) {
            if (count >= hashes.length / 8) Arrays.fill(hashes, 0);
            else hashes = new int[Math.max(MIN_SLOTS, Integer.highestOneBit(count) * 4)];
            birth = later;
            count = 0;
        }
    }

    private final Born[] sets = new Born[BIRTHS];

    RecentIds() {
        Arrays.setAll(sets, _ -> new Born());
    }

    /** Call for each made-up id that is logged. */
    void add(long birth, int hash) {
        Born set = setOf(birth);
        if (set.birth < birth) set.moveTo(birth);
        if (set.birth == birth) set.add(hash | 1);
    }

    /** True only if no such id has been added. A set only moves to later births, so one that is behind has missed none. */
    boolean surelyLacks(long birth, int hash) {
        Born set = setOf(birth);
        return set.birth < birth || (set.birth == birth && set.hashes[set.slotOf(hash | 1)] == 0);
    }

    /** Brings what the others look at first into the cache. The caller must make some use of the result. */
    int load(long birth, int hash) {
        Born set = setOf(birth);
        return set.hashes[set.home(hash)];
    }

    private Born setOf(long birth) {
        return sets[(int) birth & (BIRTHS - 1)];
    }
}
