package io.tidetable.engine.table;

import io.tidetable.engine.memory.BlockPool;
import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;

/**
 * The copies that one table's rows leave behind when an epoch changes them in place. They lie one after another on pages
 * of that epoch's own, so writing them takes no cache miss that the processor cannot foresee, and they are freed by the
 * page. An epoch's list has, for each page, the bytes in use and the reference to its start.
 */
final class VersionLog {
    private static final int LEAST_UNIT_BYTES = 16;
    private static final int FULL_PAGE_BYTES = 16 << 10;

    private final RowHeap heap;
    private final Longs sparePages = new Longs();
    private Longs pages = new Longs();
    private int page;
    private int unitShift;
    private long start;
    private long end;
    private long limit;
    private long epochBytes;
    private long lastEpochBytes;

    VersionLog(RowHeap heap) {
        this.heap = heap;
    }

    /** Before an epoch's first copy, with the list to keep for it. */
    void startEpoch(Longs pages) {
        leavePage();
        this.pages = pages;
        lastEpochBytes = epochBytes;
        epochBytes = 0;
    }

    /** Returns the address of a copy of the version, which has that many bytes. */
    long save(long row, int bytes) {
        if (limit - end < bytes) turnPage(bytes);
        long copy = end;
        Memory.copy(row, copy, bytes);
        Version.setForm(copy, Version.form(row) | Version.SAVED);
        end = copy + (units(bytes, unitShift) << unitShift);
        return copy;
    }

    /** The reference to the last copy. */
    int reference(long copy) {
        return page + (int) ((copy - start) >>> unitShift);
    }

    /** Adds an index entry for each copy on an epoch's pages, which count as empty from then on. */
    void takeEntries(Longs epochPages, RowLayout layout, Longs entries) {
        leavePage();
        for (int i = 0; i < epochPages.size(); i++) {
            int first = (int) epochPages.get(i);
            int shift = Integer.numberOfTrailingZeros(heap.capacity(first));
            long used = epochPages.get(i) >>> 32 >>> shift;
            for (int unit = 0; unit < used; ) {
                long row = heap.address(first + unit);
                long hash = KeyHash.of(row + Version.HEADER_BYTES, Version.keyLength(Version.form(row)));
                entries.add(KeyIndex.entry((int) hash, first + unit));
                unit += (int) units(layout.versionBytes(row), shift);
            }
            epochPages.set(i, Integer.toUnsignedLong(first));
        }
    }

    /** Takes back a page that no reader can reach. */
    void recycle(int reference) {
        sparePages.add(reference);
    }

    /** Once an epoch, before pages are taken back: gives up half of those that the last one did not need. */
    void shrink() {
        leavePage();
        for (int kept = sparePages.size() / 2; sparePages.size() > kept; )
            heap.closePage((int) sparePages.removeLast());
    }

    private static long units(int bytes, int shift) {
        return ((bytes - 1L) >>> shift) + 1;
    }

    private void leavePage() {
        if (limit != 0) pages.set(pages.size() - 1, (end - start) << 32 | Integer.toUnsignedLong(page));
        start = end = limit = 0;
    }

    /** If the stack overflows in here, a page may lie idle until its partition closes. */
    private void turnPage(int bytes) {
        leavePage();
        int least = Math.max(BlockPool.LEAST_BYTES, Integer.highestOneBit(bytes) * (bytes < FULL_PAGE_BYTES ? 8 : 2));
        long wanted = Long.highestOneBit(Math.max(epochBytes, lastEpochBytes) / 2);
        int pageBytes = Math.clamp(wanted, least, Math.max(least, FULL_PAGE_BYTES));
        if (!sparePages.isEmpty() && heap.pageBytes((int) sparePages.get(sparePages.size() - 1)) >= least) {
            page = (int) sparePages.removeLast();
            pageBytes = heap.pageBytes(page);
        } else {
            page = heap.openPage(pageBytes, Math.max(LEAST_UNIT_BYTES, pageBytes / RowHeap.MOST_SLOTS));
        }
        pages.add(Integer.toUnsignedLong(page));
        unitShift = Integer.numberOfTrailingZeros(heap.capacity(page));
        start = end = heap.address(page);
        limit = start + pageBytes;
        epochBytes += pageBytes;
    }
}
