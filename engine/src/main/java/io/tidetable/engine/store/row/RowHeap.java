package io.tidetable.engine.store.row;

import io.tidetable.engine.memory.BlockPool;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.RowMemoryError;
import io.tidetable.engine.memory.StackRoom;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The memory of one table in one partition: pages, each cut into slots of one size. Pages grow with the table, so a
 * small one wastes little. A slot's reference is its page's number and its place there; 0 is none.
 *
 * <p>When many slots of a size lie free, the emptiest pages are marked as draining. Their slots are not used again, the
 * {@code Sweeper} moves their rows, and they go back to the pool. Only {@link #address} and {@link #capacity} are for readers.
 */
public final class RowHeap {
    private static final int SLOT_BITS = 11;
    static final int MAX_SLOTS = 1 << SLOT_BITS;
    private static final int DRAINING = Integer.MIN_VALUE;
    private static final int STACK_FRAMES = 256;
    private static final int FULL_PAGE_BYTES = 64 << 10;

    private static final class SizeClass {
        final int slotBytes;
        final Longs free = new Longs();
        int slots;
        int takenThisEpoch;
        int demand;

        SizeClass(int slotBytes) {
            this.slotBytes = slotBytes;
        }
    }

    private static final class Page {
        final int number;
        final int bytes;
        final SizeClass size;

        Page(int number, int bytes, SizeClass size) {
            this.number = number;
            this.bytes = bytes;
            this.size = size;
        }

        int slots() {
            return bytes / size.slotBytes;
        }
    }

    private final BlockPool pool;

    /** By {@link #classOf}. */
    private SizeClass[] classes = {};

    private final Longs spareNumbers = new Longs();
    private SizeClass recent = new SizeClass(0);
    private volatile Page[] pages = new Page[4];

    /** For each page its slots in use, plus {@link #DRAINING}. Not in the page, which would cost a cache miss a row. */
    private int[] used = new int[4];

    private int nextNumber = 1;
    private int drainingPages;
    private long pageBytes;

    /** Whether {@link #shrink} would change nothing, which spares most epochs its cache misses. */
    private boolean settled;

    /** For each page: its address over 256 in the high 40 bits, and its slot size in the low 24. */
    private volatile long[] places = new long[4];

    public RowHeap(BlockPool pool) {
        this.pool = pool;
    }

    public long address(int reference) {
        return address(place(reference), reference);
    }

    /** What {@link #address(long, int)} and {@link #capacityIn} need to know of the reference's page. */
    public long place(int reference) {
        return placeIn(places, reference);
    }

    /** The places of all pages, for the writer, until it next allocates. */
    public long[] places() {
        return places;
    }

    public static long placeIn(long[] places, int reference) {
        return places[reference >>> SLOT_BITS];
    }

    public static int capacityIn(long place) {
        return (int) place & 0xffffff;
    }

    public static long address(long place, int reference) {
        return (place >>> 24 << 8) + (reference & (1 << SLOT_BITS) - 1) * (place & 0xffffff);
    }

    public int capacity(int reference) {
        return capacityIn(place(reference));
    }

    public int allocate(int bytes) {
        return allocate(bytes, true);
    }

    /** Leaves the faulting in of a fresh page to {@link #touch}, so that other threads need not wait for it. */
    public int allocateUntouched(int bytes) {
        return allocate(bytes, false);
    }

    /** Any thread, before it writes a slot from {@link #allocateUntouched}. A page's first slot is the first to be used. */
    public void touch(int reference) {
        if ((reference & MAX_SLOTS - 1) == 0) pool.populate(address(reference), pages[reference >>> SLOT_BITS].bytes);
    }

    private int allocate(int bytes, boolean populate) {
        int slotBytes = bytes + step(bytes) - 1 & -step(bytes);
        SizeClass size = recent.slotBytes == slotBytes ? recent : switchTo(slotBytes);
        if (size.free.isEmpty()) addPage(size, populate);
        int reference = (int) size.free.removeLast();
        size.takenThisEpoch++;
        settled = false;
        used[reference >>> SLOT_BITS]++;
        return reference;
    }

    public void free(int reference) {
        int page = reference >>> SLOT_BITS;
        int left = --used[page];
        settled = false;
        if (left == DRAINING) release(pages[page]);
        else if (left >= 0) classes[classOf(capacity(reference))].free.add(reference);
    }

    /** A page outside the size classes, for the {@link VersionLog}. Returns the reference to its first slot. */
    int openPage(int bytes, int slotBytes) {
        useStack();
        return newPage(bytes, new SizeClass(slotBytes)).number << SLOT_BITS;
    }

    void closePage(int reference) {
        remove(pages[reference >>> SLOT_BITS]);
    }

    /** With their free slots and old versions. */
    public long pageBytes() {
        return pageBytes;
    }

    public boolean isDraining() {
        return drainingPages > 0;
    }

    public boolean isDraining(int reference) {
        return used[reference >>> SLOT_BITS] < 0;
    }

    /** Once an epoch: gives up free slots that recent epochs would not have needed. */
    public void shrink() {
        if (settled) return;
        settled = true;
        for (SizeClass size : classes) {
            if (size == null) continue;
            size.demand = Math.max(size.takenThisEpoch, size.demand * 3 / 4);
            size.takenThisEpoch = 0;
            int surplus = size.free.size() - size.demand;
            boolean wasteful = surplus > size.slots / 6
                    && (surplus >= 16 || surplus == size.slots || (long) surplus * size.slotBytes >= FULL_PAGE_BYTES);
            if (size.demand > 0) settled = false;
            if (wasteful) drain(size, surplus);
        }
    }

    /** As {@link #shrink}, but keeps no slots for the next epoch. */
    public void trim() {
        for (SizeClass size : classes) if (size != null) size.demand = size.takenThisEpoch = 0;
        settled = false;
        shrink();
    }

    /** After rows have been spilled: drains as many pages as the free slots would fill, and lists the slots of all draining pages. */
    public void shed(Longs drainingSlots) {
        for (SizeClass size : classes) {
            if (size == null || size.free.isEmpty()) continue;
            int pageSlots = Math.min(size.slots / 8, FULL_PAGE_BYTES / size.slotBytes);
            if (size.free.size() >= Math.max(pageSlots, size.slots / 64)) drain(size, size.free.size());
        }
        if (!isDraining()) return;
        for (Page page : pages) {
            if (page == null || used[page.number] >= 0) continue;
            for (int slot = 0; slot < page.slots(); slot++) drainingSlots.add(page.number << SLOT_BITS | slot);
        }
    }

    /** Adds up a function of the size of each slot in use, outside the draining pages. Any thread; beside the writer it is only roughly right. */
    public long sumOverUsedSlots(IntUnaryOperator ofSize) {
        long sum = 0;
        for (SizeClass size : classes)
            if (size != null) sum += (long) (size.slots - size.free.size()) * ofSize.applyAsInt(size.slotBytes);
        return sum;
    }

    public void close() {
        for (Page page : pages) if (page != null) pool.free(address(page.number << SLOT_BITS), page.bytes);
    }

    private SizeClass switchTo(int slotBytes) {
        int number = classOf(slotBytes);
        if (number >= classes.length) classes = Arrays.copyOf(classes, number + 1);
        if (classes[number] == null) classes[number] = new SizeClass(slotBytes);
        recent = classes[number];
        return recent;
    }

    /** Steps of 16 bytes up to 512, and of a sixteenth from there. */
    private static int step(int bytes) {
        return Math.max(16, Integer.highestOneBit(bytes) >> 4);
    }

    private static int classOf(int slotBytes) {
        int shift = Integer.numberOfTrailingZeros(step(slotBytes));
        return 16 * (shift - 4) + (slotBytes >>> shift);
    }

    private void drain(SizeClass size, int surplus) {
        List<Page> emptiestFirst = Arrays.stream(pages)
                .filter(page -> page != null && page.size == size && used[page.number] >= 0)
                .sorted(Comparator.comparingDouble(page -> (double) used[page.number] / page.slots()))
                .toList();
        for (Page page : emptiestFirst) {
            if (page.slots() > surplus) continue;
            surplus -= page.slots();
            size.slots -= page.slots();
            used[page.number] |= DRAINING;
            drainingPages++;
        }
        int kept = 0;
        for (int i = 0; i < size.free.size(); i++)
            if (!isDraining((int) size.free.get(i))) size.free.set(kept++, size.free.get(i));
        size.free.truncate(kept);
        size.free.trim();
        for (Page page : emptiestFirst) if (used[page.number] == DRAINING) release(page);
    }

    static void useStack() {
        StackRoom.require(STACK_FRAMES);
    }

    private void addPage(SizeClass size, boolean populate) {
        useStack();
        long classBytes = (long) size.slots * size.slotBytes;
        int half = Integer.highestOneBit(size.slotBytes - 1);
        // A page of several slots wastes less, but only if they are used. Most sizes of wide rows have just one.
        int least = Math.max(
                BlockPool.MIN_BYTES,
                Math.clamp(Long.highestOneBit(classBytes), 2 * half, Integer.highestOneBit(size.slotBytes) * 8));
        long wanted = Long.highestOneBit(classBytes / 8);
        Page page = newPage(Math.clamp(wanted, least, Math.max(least, FULL_PAGE_BYTES)), size);
        if (populate) pool.populate(address(page.number << SLOT_BITS), page.bytes);
        size.slots += page.slots();
        for (int slot = page.slots() - 1; slot >= 0; slot--) size.free.add(page.number << SLOT_BITS | slot);
    }

    private Page newPage(int bytes, SizeClass size) {
        long address = pool.allocate(bytes);
        int number = spareNumbers.isEmpty() ? nextNumber++ : (int) spareNumbers.removeLast();
        if (number == 1 << (Integer.SIZE - SLOT_BITS)) throw new RowMemoryError("a table has outgrown its partition");
        if (number == pages.length) {
            pages = Arrays.copyOf(pages, 2 * number);
            used = Arrays.copyOf(used, 2 * number);
            places = Arrays.copyOf(places, 2 * number);
        }
        Page page = new Page(number, bytes, size);
        pages[number] = page;
        pageBytes += bytes;
        places[number] = address >>> 8 << 24 | size.slotBytes;
        return page;
    }

    private void release(Page page) {
        useStack();
        remove(page);
        drainingPages--;
    }

    private void remove(Page page) {
        pool.free(address(page.number << SLOT_BITS), page.bytes);
        pages[page.number] = null;
        pageBytes -= page.bytes;
        used[page.number] = 0;
        spareNumbers.add(page.number);
    }
}
