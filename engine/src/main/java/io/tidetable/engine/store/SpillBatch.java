package io.tidetable.engine.store;

import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.spill.ExtentWriter;
import io.tidetable.engine.spill.Fetch;
import io.tidetable.engine.spill.Stub;
import io.tidetable.engine.store.row.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Versions on their way to one extent of the spill file, from any partitions. No other writer waits for the disk: a version is copied,
 * the copies are written, and the version gives way to its stub only if it still equals its copy.
 */
final class SpillBatch {
    private static final long IN_MEMORY = -1;

    /**
     * @param index that of its copy in the extent
     * @param position where its record lies so far, or {@link #IN_MEMORY}
     * @param pinned for a version that is not its key's newest, the list that has its entry, and where
     */
    private record Item(
            VersionedTable table,
            int index,
            long position,
            @Nullable Longs pinned,
            int place) {}

    private final Store store;
    private final ExtentWriter extent;
    private final Map<Partition, List<Item>> items = new LinkedHashMap<>();
    /** What to do with each version of the fetch. */
    private final List<LongConsumer> unread = new ArrayList<>();

    /** Where the cold versions lie. Another batch could otherwise write there, once a writer has freed their stubs. */
    private final Longs pinnedRecords = new Longs();

    private Fetch fetch;
    private boolean full;
    private long freedBytes;

    SpillBatch(Store store) {
        this.store = store;
        extent = new ExtentWriter(store.records);
        fetch = Fetch.begin(store.records);
    }

    /** Whether a version of that length still fits. If not, the batch is {@linkplain #isFull full}. */
    boolean takes(int versionBytes) {
        full |= !extent.fits(versionBytes, unread.isEmpty() ? 0 : fetch.bytes());
        return !full;
    }

    boolean isFull() {
        return full;
    }

    /** Adds a key's newest version, which is in memory. Like the other additions, this is for the partition's writer. */
    void addNewest(Partition partition, int table, int head) {
        addSlot(partition, table, head, null, 0);
    }

    /** Adds a version that only pinned epochs show, by its place in one of the {@link VersionedTable#pinnedVersions}. */
    void addPinned(Partition partition, int table, Longs pinned, int place) {
        addSlot(partition, table, (int) pinned.get(place), pinned, place);
    }

    /** Whether {@link #readCold} must come before the next {@link #addCold}. */
    boolean mustRead() {
        return !unread.isEmpty() && fetch.isFull();
    }

    /** Adds a key's newest version, which is cold. It counts once {@link #readCold} has been called. */
    void addCold(Partition partition, int table, long stub) {
        if (unread.isEmpty()) fetch = Fetch.begin(store.records);
        fetch.add(stub);
        VersionedTable rows = partition.table(table);
        long position = Stub.position(stub);
        store.records.pin(position);
        pinnedRecords.add(position);
        int length = Stub.length(stub);
        unread.add(version -> add(partition, new Item(rows, copy(table, version, length), position, null, 0)));
    }

    /** Waits for the disk, and so is not for the writer's turn. */
    void readCold() {
        if (unread.isEmpty()) return;
        fetch.run();
        for (int i = 0; i < unread.size(); i++) unread.get(i).accept(fetch.version(i));
        unread.clear();
    }

    private void addSlot(Partition partition, int table, int slot, @Nullable Longs pinned, int place) {
        VersionedTable rows = partition.table(table);
        add(
                partition,
                new Item(
                        rows,
                        copy(table, rows.heap.address(slot), partition.bytesToSpill(table, slot)),
                        IN_MEMORY,
                        pinned,
                        place));
    }

    private int copy(int table, long version, int length) {
        return extent.add(version, length, store.layout(table), store.timerFields(table));
    }

    private void add(Partition partition, Item item) {
        items.computeIfAbsent(partition, _ -> new ArrayList<>()).add(item);
    }

    /** Writes the versions, and returns about how much memory that has freed. The batch is empty afterwards, whatever the outcome. */
    long write() throws IOException {
        freedBytes = 0;
        try {
            extent.write(() -> items.forEach((partition, ofPartition) -> partition.writeSoon(() -> {
                for (Item item : ofPartition) replace(partition, item);
                partition.packRows();
            })));
            return freedBytes;
        } finally {
            while (!pinnedRecords.isEmpty()) store.records.unpin(pinnedRecords.removeLast());
            items.clear();
            full = false;
        }
    }

    private void replace(Partition partition, Item item) {
        VersionedTable table = item.table;
        Longs pinned = item.pinned;
        long copy = extent.copy(item.index);
        int keyLength = Version.keyLength(Version.form(copy));
        int hash = (int) KeyHash.of(copy + Version.HEADER_BYTES, keyLength);
        int old;
        if (pinned == null) old = table.index.find(hash, copy + Version.HEADER_BYTES, keyLength);
        else old = item.place < pinned.size() ? (int) pinned.get(item.place) : 0;
        if (old == 0 || !isUnchanged(item, old)) return;
        if (item.position == IN_MEMORY) freedBytes += table.stubs.usualGain(table.heap.capacity(old));
        int stub = table.stubs.toSlot(extent.stub(item.index));
        Version.setPrevious(table.heap.address(stub), partition.retainedPrevious(table.heap.address(old)));
        if (pinned == null) table.swap(hash, old, stub);
        else table.swapPinned(pinned, item.place, stub);
    }

    /** An epoch can write a row many times, so the same stamp does not show that the row is the same. */
    private boolean isUnchanged(Item item, int slot) {
        long row = item.table.heap.address(slot);
        long copy = extent.copy(item.index);
        int length = Stub.length(extent.stub(item.index));
        if (Version.isStub(Version.form(row))) return Stub.position(row) == item.position;
        return Version.epoch(row) == Version.epoch(copy)
                && Version.form(row) == Version.form(copy)
                && length <= item.table.heap.capacity(slot)
                && Memory.equal(row + Version.HEADER_BYTES, copy + Version.HEADER_BYTES, length - Version.HEADER_BYTES);
    }
}
