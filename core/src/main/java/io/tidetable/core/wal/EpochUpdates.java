package io.tidetable.core.wal;

import io.tidetable.core.message.LogEntry;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * This node's uncommitted updates that have one stamp, in the order in which they were logged. They lie in arrays, so
 * that adding one costs a single cache miss, and a commit forgets them whole.
 */
final class EpochUpdates {
    private static final int MIN_ROOM = 16;

    final long stamp;
    /** Null where one has been removed. */
    private @Nullable PendingUpdate[] updates;
    /** For each, {@link PendingRows#key}. */
    private long[] rowKeys;
    /** By request id, with open addressing, at most half full: | hash: 32 | place in {@link #updates} + 1: 32 |. */
    private long[] index;

    private int count;
    private long weight;

    EpochUpdates(long stamp, int likelyCount) {
        this.stamp = stamp;
        int room = Integer.highestOneBit(Math.max(likelyCount, MIN_ROOM / 2)) * 2;
        updates = new PendingUpdate[room];
        rowKeys = new long[room];
        index = new long[2 * room];
    }

    static int hash(long high, long low) {
        return (int) (((high * 31 + low) * 0x9e3779b97f4a7c15L) >>> 32);
    }

    int count() {
        return count;
    }

    /** About what they take in memory. */
    long weight() {
        return weight;
    }

    void add(PendingUpdate update, long rowKey) {
        if (count == updates.length) grow();
        updates[count] = update;
        rowKeys[count] = rowKey;
        weight += update.entry.weight();
        link((long) hash(update.entry.requestHigh(), update.entry.requestLow()) << 32 | ++count);
    }

    @Nullable
    PendingUpdate find(int partition, RequestId id) {
        int hash = hash(id.high(), id.low());
        for (int slot = hash; ; slot++) {
            long linked = index[slot & (index.length - 1)];
            if (linked == 0) return null;
            PendingUpdate update = (int) (linked >>> 32) == hash ? updates[(int) linked - 1] : null;
            if (update == null || update.partition != partition) continue;
            LogEntry entry = update.entry;
            if (entry.requestHigh() == id.high() && entry.requestLow() == id.low()) return update;
        }
    }

    /** Brings what {@link #find} looks at first into the cache. The caller must make some use of the result. */
    long load(RequestId id) {
        return index[hash(id.high(), id.low()) & (index.length - 1)];
    }

    boolean hasRow(long rowKey) {
        for (int i = count - 1; i >= 0; i--) if (rowKeys[i] == rowKey && updates[i] != null) return true;
        return false;
    }

    void forEach(Consumer<PendingUpdate> action) {
        for (int i = 0; i < count; i++) {
            PendingUpdate update = updates[i];
            if (update != null) action.accept(update);
        }
    }

    void abandon(IntPredicate partitions) {
        for (int i = 0; i < count; i++) {
            PendingUpdate update = updates[i];
            if (update == null || !partitions.test(update.partition)) continue;
            updates[i] = null;
            weight -= update.entry.weight();
            update.abandon();
        }
    }

    private void grow() {
        updates = Arrays.copyOf(updates, 2 * count);
        rowKeys = Arrays.copyOf(rowKeys, 2 * count);
        long[] old = index;
        index = new long[2 * old.length];
        for (long linked : old) if (linked != 0) link(linked);
    }

    private void link(long linked) {
        int slot = (int) (linked >>> 32);
        while (index[slot & (index.length - 1)] != 0) slot++;
        index[slot & (index.length - 1)] = linked;
    }
}
