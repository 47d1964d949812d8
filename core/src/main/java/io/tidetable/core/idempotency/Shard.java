package io.tidetable.core.idempotency;

import io.tidetable.core.spi.engine.OffHeap;
import java.lang.foreign.MemorySegment;

/** The part of a hash table whose hashes start with the same bits. It lies off the heap, has a fixed size, and uses linear probing. */
abstract class Shard {
    static final int MIN_SLOTS = 16;

    /** A shard with so many entries is split instead of growing, so rebuilding one never takes long. */
    private static final int MAX_ENTRIES = 1 << 14;

    private static final int MAX_DEPTH = Short.SIZE;

    /** How many leading bits its hashes share. */
    final int depth;

    /** Those bits, followed by zeros. */
    final long prefix;

    final int slots;
    final MemorySegment bytes;
    private final Runnable free;

    /** The slots in use. One must always be free. */
    int count;

    Shard(OffHeap memory, int depth, long prefix, int slots, int slotBytes) {
        this.depth = depth;
        this.prefix = prefix;
        this.slots = slots;
        OffHeap.Block block = memory.allocate((long) slots * slotBytes);
        bytes = block.bytes();
        free = block.free();
    }

    static int slotsFor(int entries, double load) {
        return Math.max(MIN_SLOTS, (int) Math.ceil(entries / load));
    }

    final boolean splitsAt(int entries) {
        return entries >= MAX_ENTRIES && depth < MAX_DEPTH;
    }

    /** The bit that tells its two halves apart. */
    final long nextBit() {
        return Long.MIN_VALUE >>> depth;
    }

    final int after(int slot) {
        return slot + 1 == slots ? 0 : slot + 1;
    }

    final void free() {
        free.run();
    }
}
