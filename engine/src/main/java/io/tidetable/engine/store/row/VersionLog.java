package io.tidetable.engine.store.row;

import io.tidetable.engine.memory.BlockPool;
import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Warmer;

/**
 * The copies that one table's rows leave behind when an epoch changes them in place. They lie one after another on pages
 * of that epoch's own, so writing them takes no cache miss that the processor cannot foresee, and they are freed by the
 * page. An epoch's list has, for each page, | bytes in use: 24 | logarithm of its size: 8 | reference to its start: 32 |.
 */
public final class VersionLog {
    private static final int MIN_UNIT_BYTES = 16;
    private static final int USED_SHIFT = 40;
    private static final long PAGE = (1L << USED_SHIFT) - 1;
    private static final int FULL_PAGE_BYTES = 16 << 10;

    private final RowHeap heap;
    private final Longs sparePages = new Longs();
    private Longs pages = new Longs();
    private long page;
    private int unitShift;
    private long start;
    private long end;
    private long limit;
    private long epochBytes;
    private long lastEpochBytes;

    public VersionLog(RowHeap heap) {
        this.heap = heap;
    }

    /** Before an epoch's first copy, with the list to keep for it. */
    public void startEpoch(Longs pages) {
        leavePage();
        this.pages = pages;
        lastEpochBytes = epochBytes;
        epochBytes = 0;
    }

    /** Returns the address of a copy of the version, which has that many bytes. */
    public long save(long row, int bytes) {
        long copy = reserve(bytes);
        Memory.copyUnits(row, copy, bytes);
        Version.setForm(copy, Version.form(row) | Version.SAVED);
        keep(bytes);
        return copy;
    }

    /** Returns the address of room for an entry, which counts once {@link #keep} has been called. */
    long reserve(int bytes) {
        if (limit - end < bytes) turnPage(bytes);
        return end;
    }

    void keep(int bytes) {
        end += units(bytes, unitShift) << unitShift;
    }

    /** The reference to the last entry. */
    public int reference(long copy) {
        return (int) page + (int) ((copy - start) >>> unitShift);
    }

    /** Adds an index entry for each copy and patch on an epoch's pages, which count as empty from then on. */
    public void takeEntries(Longs epochPages, RowLayout layout, Warmer warmer, Longs entries) {
        leavePage();
        for (int i = 0; i < epochPages.size(); i++) {
            int first = (int) epochPages.get(i);
            int shift = Integer.numberOfTrailingZeros(heap.capacity(first));
            long used = epochPages.get(i) >>> USED_SHIFT >>> shift;
            // An entry's place follows from the size of the one before, so their cache misses would not overlap.
            warmer.loadAll(heap.address(first), used << shift);
            for (int unit = 0; unit < used; ) {
                long row = heap.address(first + unit);
                int form = Version.form(row);
                if (form != Version.EXCERPT) {
                    long hash = KeyHash.of(row + Version.HEADER_BYTES, Version.keyLength(form));
                    entries.add(KeyIndex.entry((int) hash, first + unit));
                }
                boolean whole = (form & (Version.PATCH | Version.EXCERPT)) == 0;
                unit += (int) units(whole ? layout.versionBytes(row) : Patch.bytes(row), shift);
            }
            epochPages.set(i, epochPages.get(i) & PAGE);
        }
    }

    /** Takes back a page that no reader can reach. */
    public void recycle(long entry) {
        sparePages.add(entry & PAGE);
    }

    /** Once an epoch, before pages are taken back: gives up spare ones, beyond twice as many as the last epoch filled.
     * Pages come back unevenly, none in one epoch and twice as many in the next. */
    public void shrink() {
        int kept = limit == 0 ? 0 : Math.max(2 * pages.size(), sparePages.size() / 2);
        leavePage();
        while (sparePages.size() > kept) heap.closePage((int) sparePages.removeLast());
    }

    private static long units(int bytes, int shift) {
        return ((bytes - 1L) >>> shift) + 1;
    }

    private void leavePage() {
        if (limit != 0) pages.set(pages.size() - 1, (end - start) << USED_SHIFT | page);
        start = end = limit = 0;
    }

    /** If the stack overflows in here, a page may lie idle until its partition closes. */
    private void turnPage(int bytes) {
        leavePage();
        int least = Math.max(BlockPool.MIN_BYTES, Integer.highestOneBit(bytes) * (bytes < FULL_PAGE_BYTES ? 8 : 2));
        long half = Long.highestOneBit(Math.max(epochBytes, lastEpochBytes) / 2);
        int wanted = Math.clamp(half, least, Math.max(least, FULL_PAGE_BYTES));
        // The pages of a time with less input would otherwise be used for ever.
        while (!sparePages.isEmpty() && lastSpareBytes() < Math.min(half, FULL_PAGE_BYTES) / 2) {
            RowHeap.useStack();
            heap.closePage((int) sparePages.removeLast());
        }
        page = !sparePages.isEmpty() && lastSpareBytes() >= least ? sparePages.removeLast() : openPage(wanted);
        pages.add(page);
        unitShift = Integer.numberOfTrailingZeros(heap.capacity((int) page));
        int size = bytes(page);
        start = end = heap.address((int) page);
        limit = start + size;
        epochBytes += size;
    }

    private int lastSpareBytes() {
        return bytes(sparePages.get(sparePages.size() - 1));
    }

    private long openPage(int bytes) {
        int reference = heap.openPage(bytes, Math.max(MIN_UNIT_BYTES, bytes / RowHeap.MAX_SLOTS));
        return (long) Integer.numberOfTrailingZeros(bytes) << 32 | Integer.toUnsignedLong(reference);
    }

    private static int bytes(long page) {
        return 1 << (page >>> 32);
    }
}
