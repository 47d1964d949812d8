package io.tidetable.core.wal;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Tells a network thread, without a lock, that an account has no update of a row after some epoch. A wrong doubt holds up a whole
 * pipeline of reads, so this keeps a fingerprint of each row with its stamp. Old stamps mean nothing, so a commit empties it with no
 * work. The protocol thread writes it. A bucket is eight slots, and so mostly one cache line or two adjacent ones:
 *
 * <pre>
 * | seven times: fingerprint: 4, stamp: 4 | unused: 4, the highest stamp that had to make room: 4 |
 * </pre>
 */
public final class PendingRows {
    private static final int SLOTS_PER_PARTITION = 32;
    private static final int MAX_SLOTS = 1 << 17;
    private static final int ENTRIES = 7;
    private static final int ACCOUNT_MASK = 0xff;

    /** Of each stamp only the low half is kept, so stamps are compared by their difference. */
    private final AtomicLongArray slots;

    /** By a hash of the account, so that an account which updates nothing is never doubted, however full the buckets are. */
    private final AtomicLongArray highestStamps = new AtomicLongArray(ACCOUNT_MASK + 1);

    /** By partition: 1 while all its uncommitted updates are in the filter, which a new owner's are not at first. */
    private final AtomicIntegerArray complete;

    PendingRows(int partitions) {
        slots = new AtomicLongArray(Math.min(Integer.highestOneBit(partitions) * SLOTS_PER_PARTITION, MAX_SLOTS));
        complete = new AtomicIntegerArray(partitions);
    }

    void add(long hash, long stamp) {
        int account = (int) hash & ACCOUNT_MASK;
        if (stamp > highestStamps.getPlain(account)) highestStamps.setRelease(account, stamp);
        int bucket = bucketOf(hash);
        int oldest = bucket;
        int oldestStamp = (int) slots.getPlain(bucket);
        for (int slot = bucket; slot < bucket + ENTRIES; slot++) {
            long entry = slots.getPlain(slot);
            if (isOf(entry, hash)) {
                if (isAfter(stamp, entry)) slots.setRelease(slot, entry(hash, stamp));
                return;
            }
            if (isAfter(oldestStamp, entry)) {
                oldest = slot;
                oldestStamp = (int) entry;
            }
        }
        // A reader looks at the last slot last, and so finds the replaced stamp in one of the two.
        if (isAfter(oldestStamp, slots.getPlain(bucket + ENTRIES))) slots.setRelease(bucket + ENTRIES, oldestStamp);
        slots.setRelease(oldest, entry(hash, stamp));
    }

    /** Brings what {@link #add} writes into the cache. The caller must make some use of the result. */
    int load(long hash) {
        return (int) (slots.getPlain(bucketOf(hash)) + slots.getPlain(bucketOf(hash) + ENTRIES));
    }

    void setComplete(int partition, boolean whole) {
        complete.set(partition, whole ? 1 : 0);
    }

    /** True only if no such update has a stamp above that epoch. Any thread. */
    boolean noneAfter(long epoch, int partition, long hash) {
        if (complete.get(partition) == 0) return false;
        if (highestStamps.get((int) hash & ACCOUNT_MASK) <= epoch) return true;
        int bucket = bucketOf(hash);
        for (int slot = bucket; slot < bucket + ENTRIES; slot++) {
            long entry = slots.get(slot);
            if (isOf(entry, hash) && isAfter(entry, epoch)) return false;
        }
        return !isAfter(slots.get(bucket + ENTRIES), epoch);
    }

    /** Stands for one account's updates of one row. Its lowest bits depend on the account alone. */
    public static long key(String account, long rowHash) {
        return ((rowHash + account.hashCode()) * 0x9e3779b97f4a7c15L & ~ACCOUNT_MASK)
                | (account.hashCode() & ACCOUNT_MASK);
    }

    private int bucketOf(long hash) {
        return (int) (hash >>> 40) & (slots.length() - 1) & ~ENTRIES;
    }

    private static long entry(long hash, long stamp) {
        return hash << Integer.SIZE | Integer.toUnsignedLong((int) stamp);
    }

    private static boolean isOf(long entry, long hash) {
        return (int) (entry >>> Integer.SIZE) == (int) hash;
    }

    private static boolean isAfter(long stamp, long other) {
        return (int) stamp - (int) other > 0;
    }
}
