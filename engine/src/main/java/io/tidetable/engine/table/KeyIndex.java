package io.tidetable.engine.table;

import io.tidetable.engine.memory.BlockPool;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * From keys to their newest versions, for one writer and any readers. An entry is a 32-bit hash and a reference.
 *
 * <p>The hash's high bits pick a segment and its low bits a slot, probed linearly. A full segment is rebuilt, or split
 * in two, so growth never costs more than one segment. Readers may go on in a replaced one, which holds every
 * committed version, until the writer frees it.
 */
final class KeyIndex {
    /** Hashes, taken as unsigned, lie below this. */
    static final long HASH_LIMIT = 1L << 32;

    private static final int LEAST_SLOTS = BlockPool.LEAST_BYTES / Long.BYTES;
    private static final int MOST_SLOTS = 4096;
    private static final long REMOVED = 1L << 32;

    /** Holds all hashes that share its first {@code depth} bits. */
    static final class Segment {
        final long address;
        final int mask;
        final int depth;
        int occupied;
        int removed;

        Segment(long address, int slots, int depth) {
            this.address = address;
            this.mask = slots - 1;
            this.depth = depth;
        }

        long slot(int probe) {
            return address + (long) (probe & mask) * Long.BYTES;
        }

        int bytes() {
            return (mask + 1) * Long.BYTES;
        }
    }

    private final BlockPool pool;
    private final RowHeap heap;
    private final Consumer<Segment> retire;
    private volatile Segment[] directory;
    private int size;

    KeyIndex(BlockPool pool, RowHeap heap, Consumer<Segment> retire) {
        this.pool = pool;
        this.heap = heap;
        this.retire = retire;
        this.directory = new Segment[] {segment(new Longs(), 0)};
    }

    static long entry(int hash, int reference) {
        return (long) hash << 32 | Integer.toUnsignedLong(reference);
    }

    static int hash(long entry) {
        return (int) (entry >>> 32);
    }

    int size() {
        return size;
    }

    /** The reference to the key's newest version, or 0. */
    int find(int hash, long key, int length) {
        Segment segment = segmentOf(hash);
        for (int probe = hash; ; probe++) {
            long entry = Memory.getLong(segment.slot(probe));
            VarHandle.acquireFence();
            if (entry == 0 || holds(entry, hash, key, length)) return (int) entry;
        }
    }

    long homeSlot(int hash) {
        return segmentOf(hash).slot(hash);
    }

    /** The reference in the first entry with that hash, or 0. It looks at no row. */
    int guess(int hash) {
        Segment segment = segmentOf(hash);
        for (int probe = hash; ; probe++) {
            long entry = Memory.getLong(segment.slot(probe));
            if (entry == 0 || hash(entry) == hash) return (int) entry;
        }
    }

    /** Adds the entries of all keys with that hash. */
    void entriesOf(int hash, Longs entries) {
        Segment segment = segmentOf(hash);
        int probe = hash;
        for (long entry; (entry = Memory.getLong(segment.slot(probe))) != 0; probe++)
            if (hash(entry) == hash && (int) entry != 0) entries.add(entry);
    }

    void insert(int hash, int reference) {
        while (segmentOf(hash).occupied >= segmentOf(hash).mask * 3 / 4) rebuild(hash);
        VarHandle.releaseFence();
        place(segmentOf(hash), entry(hash, reference));
        size++;
    }

    /** Points an entry at another version, or removes it if that is 0. */
    void replace(int hash, int from, int to) {
        VarHandle.releaseFence();
        Segment segment = segmentOf(hash);
        int probe = hash;
        for (long found; (found = Memory.getLong(segment.slot(probe))) != entry(hash, from); probe++)
            if (found == 0) throw new InternalError("a row is missing from its index");
        Memory.putLong(segment.slot(probe), to == 0 ? REMOVED : entry(hash, to));
        if (to != 0) return;
        segment.removed++;
        size--;
    }

    /**
     * Adds the entries whose hashes lie from {@code from} up to {@code to} or the end of its segment, and returns that
     * end. A walk that goes by hashes sees each key once, however the index grows meanwhile.
     */
    long collect(long from, long to, Longs entries) {
        Segment segment = segmentOf((int) from);
        long end = Math.min(to, (from | (HASH_LIMIT >>> segment.depth) - 1) + 1);
        for (int i = 0; i <= segment.mask; i++) {
            long entry = Memory.getLong(segment.slot(i));
            if ((int) entry != 0 && entry >>> 32 >= from && entry >>> 32 < end) entries.add(entry);
        }
        VarHandle.acquireFence();
        return end;
    }

    /** Rebuilds the segment that holds this hash, if removals have left it nearly empty. */
    void tidy(int hash) {
        Segment segment = segmentOf(hash);
        if (segment.mask >= LEAST_SLOTS && segment.occupied - segment.removed < segment.mask / 8) rebuild(hash);
    }

    void close() {
        Arrays.stream(directory).distinct().forEach(this::free);
    }

    void free(Segment segment) {
        pool.free(segment.address, segment.bytes());
    }

    private boolean holds(long entry, int hash, long key, int length) {
        return hash(entry) == hash && (int) entry != 0 && Version.hasKey(heap.address((int) entry), key, length);
    }

    private Segment segmentOf(int hash) {
        Segment[] segments = directory;
        return segments[placeIn(segments, Integer.toUnsignedLong(hash))];
    }

    private static int placeIn(Segment[] directory, long hash) {
        return (int) ((hash * directory.length) >>> 32);
    }

    private void rebuild(int hash) {
        Segment old = segmentOf(hash);
        long span = HASH_LIMIT >>> old.depth;
        long start = Integer.toUnsignedLong(hash) & -span;
        Longs entries = new Longs();
        collect(start, start + span, entries);
        // Keys that were chosen to share their high bits get a larger segment, not an enormous directory.
        int parts = entries.size() > MOST_SLOTS / 2 && directory.length < 16L * size ? 2 : 1;
        int depth = old.depth + parts - 1;
        Segment[] next = new Segment[Math.max(directory.length, 1 << depth)];
        for (int i = 0; i < next.length; i++) next[i] = directory[i / (next.length / directory.length)];
        for (long from = start; from < start + span; from += span / parts) {
            entries.truncate(0);
            long to = collect(from, from + span / parts, entries);
            Arrays.fill(next, placeIn(next, from), placeIn(next, to), segment(entries, depth));
        }
        directory = next;
        retire.accept(old);
    }

    private Segment segment(Longs entries, int depth) {
        int slots = Math.max(LEAST_SLOTS, Integer.highestOneBit(entries.size() * 3));
        Segment segment = new Segment(pool.allocate(slots * Long.BYTES), slots, depth);
        Memory.zero(segment.address, segment.bytes());
        for (int i = 0; i < entries.size(); i++) place(segment, entries.get(i));
        return segment;
    }

    private static void place(Segment segment, long entry) {
        int probe = hash(entry);
        while (Memory.getLong(segment.slot(probe)) != 0) probe++;
        Memory.putLong(segment.slot(probe), entry);
        segment.occupied++;
    }
}
