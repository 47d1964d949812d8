package io.tidetable.engine.memory;

import static io.tidetable.engine.memory.Libc.HUGE_PAGE_BYTES;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One engine's off-heap memory, handed out in blocks whose size is a power of two: a buddy allocator over large slabs.
 * Small partitions share huge pages this way. Tables ask for a block about once in a few hundred rows, so a lock will do.
 */
public final class BlockPool {
    public static final int MIN_BYTES = 256;

    private static final int MIN_POPULATED_BYTES = 16 << 10;
    private static final int SLAB_BYTES = 64 << 20;

    /** Free blocks by the logarithm of their size. The lowest address goes first, which lets high ones merge. */
    private final List<NavigableSet<Long>> freeBlocks = new ArrayList<>();

    private final TreeSet<Long> slabs = new TreeSet<>();
    private final AtomicLong usedBytes = new AtomicLong();

    private volatile boolean recovering;

    /** A fresh huge page costs twice as much a byte as small ones, so a recovery does without, and they are asked for after. */
    public void setRecovering(boolean now) {
        if (recovering == now) return;
        synchronized (this) {
            recovering = now;
            if (!now && slabs.size() > 1) slabs.forEach(slab -> Libc.advise(slab, SLAB_BYTES, Libc.USE_HUGE_PAGES));
        }
    }

    public long usedBytes() {
        return usedBytes.get();
    }

    /** Free blocks that are too small to give back to the system. The process still holds them, but rows can use them. */
    public synchronized long spareBytes() {
        long spare = 0;
        for (int size = MIN_BYTES; size < HUGE_PAGE_BYTES; size *= 2)
            spare += (long) size * freeOf(size).size();
        return spare;
    }

    /** A block of any content, aligned to {@link #MIN_BYTES}. */
    public synchronized long allocate(int bytes) {
        int size = bytes;
        while (size <= SLAB_BYTES && freeOf(size).isEmpty()) size *= 2;
        long block = size > SLAB_BYTES ? newSlab() : freeOf(size).removeFirst();
        for (size = Math.min(size, SLAB_BYTES) / 2; size >= bytes; size /= 2)
            freeOf(size).add(block + size);
        usedBytes.addAndGet(bytes);
        return block;
    }

    /** Faults in a block that is about to be filled, during a recovery. One call costs less than the page faults that it saves. */
    public void populate(long block, int bytes) {
        if (recovering && bytes >= MIN_POPULATED_BYTES) Libc.advise(block, bytes, Libc.POPULATE);
    }

    public synchronized void free(long block, int bytes) {
        usedBytes.addAndGet(-bytes);
        long slab = Objects.requireNonNull(slabs.floor(block));
        long offset = block - slab;
        int size = bytes;
        for (; size < SLAB_BYTES && freeOf(size).remove(slab + (offset ^ size)); size *= 2) offset &= ~size;
        if (size == SLAB_BYTES) {
            slabs.remove(slab);
            Libc.free(slab);
            return;
        }
        freeOf(size).add(slab + offset);
        if (size >= HUGE_PAGE_BYTES)
            Libc.advise(block & -HUGE_PAGE_BYTES, Math.max(bytes, HUGE_PAGE_BYTES), Libc.DISCARD);
    }

    /** A slab is followed by ample slack, which is never written and so takes no memory. */
    private long newSlab() {
        long slab = Libc.allocate(HUGE_PAGE_BYTES, SLAB_BYTES + HUGE_PAGE_BYTES);
        // A small engine stays on small pages, and so only pays for what it touches.
        if (!slabs.isEmpty() && !recovering) Libc.advise(slab, SLAB_BYTES, Libc.USE_HUGE_PAGES);
        slabs.add(slab);
        return slab;
    }

    private NavigableSet<Long> freeOf(int size) {
        int order = Integer.numberOfTrailingZeros(size / MIN_BYTES);
        while (freeBlocks.size() <= order) freeBlocks.add(new TreeSet<>());
        return freeBlocks.get(order);
    }
}
