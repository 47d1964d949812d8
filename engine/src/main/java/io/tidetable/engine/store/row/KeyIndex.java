package io.tidetable.engine.store.row;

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
public final class KeyIndex {
    /** Hashes, taken as unsigned, lie below this. */
    public static final long HASH_LIMIT = 1L << 32;

    /** Nearly all look-ups end within so many bytes of their {@link #homeSlot}. */
    public static final int USUAL_PROBE_BYTES = 5 * Long.BYTES;

    private static final int MIN_SLOTS = BlockPool.MIN_BYTES / Long.BYTES;
    private static final int MAX_SLOTS = 4096;
    private static final long REMOVED = 1L << 32;

    /** The writer's view of a segment, which holds all hashes that share its first {@code depth} bits. */
    public static final class Segment {
        /** | address: 48 | depth: 8 | logarithm of its slots: 8 | */
        final long place;

        int occupied;
        int removed;

        Segment(long address, int slots, int depth) {
            place = address << 16 | depth << 8 | Integer.numberOfTrailingZeros(slots);
        }
    }

    private final BlockPool pool;
    public final RowHeap heap;
    private final Consumer<Segment> retire;
    private Segment[] segments;

    /** Their places, and if there is just one that alone, else 0. Each spares a look-up a cache miss. */
    private volatile long[] directory;

    private volatile long solePlace;

    private int size;

    public KeyIndex(BlockPool pool, RowHeap heap, Consumer<Segment> retire) {
        this.pool = pool;
        this.heap = heap;
        this.retire = retire;
        segments = new Segment[] {segment(new Longs(), 0)};
        directory = new long[] {segments[0].place};
        solePlace = segments[0].place;
    }

    public static long entry(int hash, int reference) {
        return (long) hash << 32 | Integer.toUnsignedLong(reference);
    }

    public static int hash(long entry) {
        return (int) (entry >>> 32);
    }

    public int size() {
        return size;
    }

    /** The reference to the key's newest version, or 0. */
    public int find(int hash, long key, int length) {
        long place = placeOf(hash);
        for (int probe = hash; ; probe++) {
            long entry = Memory.getLong(slot(place, probe));
            VarHandle.acquireFence();
            if (entry == 0 || holds(entry, hash, key, length)) return (int) entry;
        }
    }

    public long homeSlot(int hash) {
        return slot(placeOf(hash), hash);
    }

    /** The reference in the first entry with that hash, or 0. It looks at no row. */
    public int guess(int hash) {
        int reference = guess(placeOf(hash), hash);
        VarHandle.acquireFence();
        return reference;
    }

    /** The same for the writer, which has the place of the hash's segment. */
    public static int guess(long place, int hash) {
        for (int probe = hash; ; probe++) {
            long entry = Memory.getLong(slot(place, probe));
            if (hash(entry) == hash || entry == 0) return (int) entry;
        }
    }

    /** The places of all segments, for the writer, until it next adds or removes a key. */
    public long[] directory() {
        return directory;
    }

    public static long placeIn(long[] directory, int hash) {
        return directory[indexIn(directory.length, Integer.toUnsignedLong(hash))];
    }

    /** Adds the entries of all keys with that hash. */
    public void entriesOf(int hash, Longs entries) {
        Segment segment = segmentOf(hash);
        int probe = hash;
        for (long entry; (entry = Memory.getLong(slot(segment.place, probe))) != 0; probe++)
            if (hash(entry) == hash && (int) entry != 0) entries.add(entry);
    }

    public void insert(int hash, int reference) {
        while (segmentOf(hash).occupied >= mask(placeOf(hash)) * 3 / 4) rebuild(hash);
        VarHandle.releaseFence();
        place(segmentOf(hash), entry(hash, reference));
        size++;
    }

    /** Points an entry at another version, or removes it if that is 0. */
    public void replace(int hash, int from, int to) {
        VarHandle.releaseFence();
        Segment segment = segmentOf(hash);
        int probe = hash;
        for (long found; (found = Memory.getLong(slot(segment.place, probe))) != entry(hash, from); probe++)
            if (found == 0) throw new InternalError("a row is missing from its index");
        Memory.putLong(slot(segment.place, probe), to == 0 ? REMOVED : entry(hash, to));
        if (to != 0) return;
        segment.removed++;
        size--;
    }

    /**
     * Adds the entries whose hashes lie from {@code from} up to {@code to} or the end of its segment, and returns that
     * end. A walk that goes by hashes sees each key once, however the index grows meanwhile.
     */
    public long collect(long from, long to, Longs entries) {
        long place = placeOf((int) from);
        long end = Math.min(to, (from | (HASH_LIMIT >>> depth(place)) - 1) + 1);
        for (int i = 0; i <= mask(place); i++) {
            long entry = Memory.getLong(slot(place, i));
            // The range first: the processor cannot predict which slots are empty.
            if (Long.compareUnsigned((entry >>> 32) - from, end - from) < 0 && (int) entry != 0) entries.add(entry);
        }
        VarHandle.acquireFence();
        return end;
    }

    /** Rebuilds the segment that holds this hash, if removals have left it nearly empty. */
    public void tidy(int hash) {
        Segment segment = segmentOf(hash);
        if (mask(segment.place) >= MIN_SLOTS && segment.occupied - segment.removed < mask(segment.place) / 8)
            rebuild(hash);
    }

    public void tidyAll() {
        for (long hash = 0; hash < HASH_LIMIT; hash += HASH_LIMIT >>> depth(placeOf((int) hash))) tidy((int) hash);
    }

    public void close() {
        Arrays.stream(segments).distinct().forEach(this::free);
    }

    public void free(Segment segment) {
        pool.free(slot(segment.place, 0), bytes(segment.place));
    }

    private boolean holds(long entry, int hash, long key, int length) {
        return hash(entry) == hash && (int) entry != 0 && Version.hasKey(heap.address((int) entry), key, length);
    }

    private Segment segmentOf(int hash) {
        return segments[indexIn(segments.length, Integer.toUnsignedLong(hash))];
    }

    private long placeOf(int hash) {
        long sole = solePlace;
        return sole != 0 ? sole : placeIn(directory, hash);
    }

    private static int indexIn(int length, long hash) {
        return (int) ((hash * length) >>> 32);
    }

    public static long slot(long place, int probe) {
        return (place >>> 16) + (long) (probe & mask(place)) * Long.BYTES;
    }

    /** The size of the segment at that place. */
    public static int bytes(long place) {
        return (mask(place) + 1) * Long.BYTES;
    }

    private static int mask(long place) {
        return (1 << ((int) place & 0x1f)) - 1;
    }

    private static int depth(long place) {
        return (int) place >> 8 & 0xff;
    }

    private void rebuild(int hash) {
        Segment old = segmentOf(hash);
        long span = HASH_LIMIT >>> depth(old.place);
        long start = Integer.toUnsignedLong(hash) & -span;
        Longs entries = new Longs();
        collect(start, start + span, entries);
        // Keys that were chosen to share their high bits get a larger segment, not an enormous directory.
        int parts = entries.size() > MAX_SLOTS / 2 && segments.length < 16L * size ? 2 : 1;
        int depth = depth(old.place) + parts - 1;
        Segment[] next = new Segment[Math.max(segments.length, 1 << depth)];
        for (int i = 0; i < next.length; i++) next[i] = segments[i / (next.length / segments.length)];
        for (long from = start; from < start + span; from += span / parts) {
            entries.truncate(0);
            long to = collect(from, from + span / parts, entries);
            Arrays.fill(next, indexIn(next.length, from), indexIn(next.length, to), segment(entries, depth));
        }
        segments = next;
        directory = Arrays.stream(next).mapToLong(segment -> segment.place).toArray();
        solePlace = next.length == 1 ? next[0].place : 0;
        retire.accept(old);
    }

    private Segment segment(Longs entries, int depth) {
        int slots = Math.max(MIN_SLOTS, Integer.highestOneBit(entries.size() * 3));
        Segment segment = new Segment(pool.allocate(slots * Long.BYTES), slots, depth);
        pool.populate(slot(segment.place, 0), slots * Long.BYTES);
        Memory.zero(slot(segment.place, 0), slots * Long.BYTES);
        for (int i = 0; i < entries.size(); i++) place(segment, entries.get(i));
        return segment;
    }

    private static void place(Segment segment, long entry) {
        int probe = hash(entry);
        while (Memory.getLong(slot(segment.place, probe)) != 0) probe++;
        Memory.putLong(slot(segment.place, probe), entry);
        segment.occupied++;
    }
}
