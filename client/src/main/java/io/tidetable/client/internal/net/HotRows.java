package io.tidetable.client.internal.net;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Finds the rows that get so many of a client's reads that, if all clients did the same, each would add half a node's load
 * to its owner. The client reads those from a node of its own choice, which borrows them. Event loop only.
 */
public final class HotRows {
    private static final int SLOT_BITS = 10;
    /** Counts are halved after each window, so a row with half this many reads in each is hot. */
    private static final int HOT_COUNT = 8;
    /** A borrowed row must be read several times in its epoch, or borrowing would cost more than it saves. */
    private static final long MAX_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final int[] hashes = new int[1 << SLOT_BITS];
    private final int[] counts = new int[1 << SLOT_BITS];
    private final long[] countedInWindow = new long[1 << SLOT_BITS];
    private final int choice = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    private long window;
    private long windowStartNanos;
    private int readsInWindow;

    /** Counts a read, and says whether its row is hot. */
    public boolean count(long rowHash, int nodes, long now) {
        long overdue = Math.abs(now - windowStartNanos) / MAX_WINDOW_NANOS;
        if (++readsInWindow > HOT_COUNT * nodes || overdue > 0) {
            window += Math.max(1, overdue);
            windowStartNanos = now;
            readsInWindow = 1;
        }
        int hash = Long.hashCode(rowHash);
        int slot = (hash * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
        int count = counts[slot] >> Math.min(window - countedInWindow[slot], Integer.SIZE - 1);
        countedInWindow[slot] = window;
        // Other rows of the slot wear its count down before one of them takes it.
        if (count == 0) hashes[slot] = hash;
        boolean holdsSlot = hashes[slot] == hash;
        counts[slot] = holdsSlot ? count + 1 : count - 1;
        return holdsSlot && counts[slot] >= HOT_COUNT;
    }

    /** Naming the node by a partition that it owns passes over nodes that are dead, drained or slow, and honours weights. */
    public int borrowersPartition(int partitions) {
        return choice % partitions;
    }
}
