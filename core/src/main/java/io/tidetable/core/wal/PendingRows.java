package io.tidetable.core.wal;

import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Tells a network thread, without a lock, that an account has no uncommitted update of a row. It is a Bloom filter whose
 * slots hold stamps instead of bits, so a commit empties it with no work. The protocol thread writes it.
 */
final class PendingRows {
    private static final int SLOTS_PER_PARTITION = 64;
    private static final int MAX_SLOTS = 1 << 18;

    /** Both slots of an entry lie among this many, and so mostly in one cache line. */
    private static final int NEIGHBOURS = 16;

    /** The low halves of the highest stamps, which are compared by their difference. */
    private final AtomicIntegerArray stamps;

    /** By partition: 1 while all its uncommitted updates are in the filter, which a new owner's are not at first. */
    private final AtomicIntegerArray complete;

    PendingRows(int partitions) {
        stamps = new AtomicIntegerArray(Math.min(Integer.highestOneBit(partitions) * SLOTS_PER_PARTITION, MAX_SLOTS));
        complete = new AtomicIntegerArray(partitions);
    }

    void add(long hash, long stamp) {
        raise(first(hash), (int) stamp);
        raise(second(hash), (int) stamp);
    }

    /** Brings what {@link #add} writes into the cache. The caller must make some use of the result. */
    int load(long hash) {
        return stamps.getPlain(first(hash));
    }

    void setComplete(int partition, boolean whole) {
        complete.set(partition, whole ? 1 : 0);
    }

    /** True only if no such update has a stamp above that epoch. Any thread. */
    boolean noneAfter(long epoch, int partition, long hash) {
        return complete.get(partition) == 1
                && (stamps.get(first(hash)) - (int) epoch <= 0 || stamps.get(second(hash)) - (int) epoch <= 0);
    }

    private void raise(int slot, int stamp) {
        if (stamp - stamps.getPlain(slot) > 0) stamps.setRelease(slot, stamp);
    }

    /** Stands for one account's updates of one row. */
    static long key(String account, long rowHash) {
        return (rowHash + account.hashCode()) * 0x9e3779b97f4a7c15L;
    }

    private int first(long hash) {
        return (int) (hash >>> 40) & (stamps.length() - 1);
    }

    private int second(long hash) {
        return first(hash) ^ ((int) (hash >>> 32) & (NEIGHBOURS - 1));
    }
}
