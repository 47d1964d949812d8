package io.tidetable.engine.store.timer;

import io.tidetable.engine.memory.BlockPool;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.store.row.KeyIndex;

/** A binary heap of times, each with a key's hash, ordered by both. It lies in the rows' pool, so that it counts as their memory. */
final class TimeHeap {
    private static final int ENTRY_BYTES = 2 * Long.BYTES;
    private static final int PAGE_ENTRIES = 256;
    private static final int PAGE_BYTES = PAGE_ENTRIES * ENTRY_BYTES;

    private final BlockPool pool;
    private final Longs pages = new Longs();
    private int size;

    TimeHeap(BlockPool pool) {
        this.pool = pool;
    }

    int size() {
        return size;
    }

    long firstTime() {
        return time(at(0));
    }

    int firstHash() {
        return hash(at(0));
    }

    void add(long time, int hash) {
        if (size == pages.size() * PAGE_ENTRIES) pages.add(pool.allocate(PAGE_BYTES));
        int place = size++;
        for (; place > 0 && before(time, hash, at((place - 1) / 2)); place = (place - 1) / 2)
            move((place - 1) / 2, place);
        put(place, time, hash);
    }

    void removeFirst() {
        long time = time(at(--size));
        int hash = hash(at(size));
        int place = 0;
        for (int child = 1; child < size; child = 2 * place + 1) {
            int first =
                    child + 1 < size && before(time(at(child + 1)), hash(at(child + 1)), at(child)) ? child + 1 : child;
            if (before(time, hash, at(first))) break;
            move(first, place);
            place = first;
        }
        put(place, time, hash);
        if (size + 2 * PAGE_ENTRIES <= pages.size() * PAGE_ENTRIES) pool.free(pages.removeLast(), PAGE_BYTES);
    }

    /** Adds an index entry with the hash of each time up to that one, until there are so many. */
    void collect(long latest, int most, Longs entries) {
        collect(0, latest, most, entries);
    }

    private void collect(int place, long latest, int most, Longs entries) {
        if (place >= size || entries.size() == most || time(at(place)) > latest) return;
        entries.add(KeyIndex.entry(hash(at(place)), 0));
        collect(2 * place + 1, latest, most, entries);
        collect(2 * place + 2, latest, most, entries);
    }

    /** Also frees its memory. */
    void clear() {
        size = 0;
        while (!pages.isEmpty()) pool.free(pages.removeLast(), PAGE_BYTES);
    }

    private long at(int place) {
        return pages.get(place / PAGE_ENTRIES) + (long) (place % PAGE_ENTRIES) * ENTRY_BYTES;
    }

    private void move(int from, int to) {
        put(to, time(at(from)), hash(at(from)));
    }

    private void put(int place, long time, int hash) {
        Memory.putLong(at(place), time);
        Memory.putInt(at(place) + Long.BYTES, hash);
    }

    private static boolean before(long time, int hash, long entry) {
        return time < time(entry) || (time == time(entry) && hash < hash(entry));
    }

    private static long time(long entry) {
        return Memory.getLong(entry);
    }

    private static int hash(long entry) {
        return Memory.getInt(entry + Long.BYTES);
    }
}
