package io.tidetable.engine.store;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.spill.Fetch;
import io.tidetable.engine.spill.SpilledRecords;
import io.tidetable.engine.spill.Stub;
import io.tidetable.engine.store.row.Chains;
import io.tidetable.engine.store.row.KeyIndex;
import io.tidetable.engine.store.row.Version;
import io.tidetable.engine.store.timer.HintedTable;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The cold versions of one table in one partition. A stub takes a version's place in its chain, just as a copy does when the version
 * moves: unknown to any epoch. A stub's record lasts as long as the stub's slot, so the partition's gate guards both.
 */
final class Stubs {
    final SpilledRecords records;
    private final VersionedTable table;
    /** The size of the versions that the stubs stand for. */
    private long coldBytes;
    /** The sum of the {@link #usualGain} of the stubs' own slots, which spilling cannot free. */
    private long gainOfSlots;

    /** The hashes of the cold rows that the writer is about to open, as index entries, the next one last. */
    private @Nullable Longs expected;

    Stubs(VersionedTable table, SpilledRecords records) {
        this.table = table;
        this.records = records;
    }

    /** For the writer. */
    boolean any() {
        return coldBytes != 0;
    }

    /** Any thread; beside a writer it is only roughly right. */
    long coldBytes() {
        return coldBytes;
    }

    /** About how much memory it would free to spill all versions that are worth it. Any thread, as roughly. */
    long spillableBytes() {
        return Math.max(0, table.heap.sumOverUsedSlots(this::usualGain) - gainOfSlots);
    }

    /** What it frees to spill a version with a short key from a slot of that size, or 0 if that is too little. */
    int usualGain(int slotBytes) {
        int gain = slotBytes - Stub.USUAL_BYTES;
        return gain < records.sizes.leastGainBytes() ? 0 : Math.max(1, gain);
    }

    /** Whether the version is in memory, and enough larger than its stub would be. Most others are not touched. Any thread inside the gate. */
    boolean isWorthSpilling(int slot, int timers) {
        int capacity = table.heap.capacity(slot);
        if (usualGain(capacity) == 0) return false;
        int form = Version.form(table.heap.address(slot));
        return !Version.isStub(form)
                && !Version.isTombstone(form)
                && capacity - Stub.bytes(form, timers) >= records.sizes.leastGainBytes();
    }

    /** Puts a copy of a stub in a slot, which the caller must link into a chain. */
    int toSlot(long stub) {
        int slot = table.heap.allocate(Stub.bytes(stub));
        Memory.copy(stub, table.heap.address(slot), Stub.bytes(stub));
        added(slot);
        return slot;
    }

    /** Call when any version has been copied to that slot. */
    void added(int slot) {
        long row = table.heap.address(slot);
        if (!Version.isStub(Version.form(row))) return;
        records.retain(row);
        coldBytes += Stub.length(row);
        gainOfSlots += usualGain(table.heap.capacity(slot));
    }

    /** Call before the slot of any version is freed. */
    void freeing(int slot) {
        long row = table.heap.address(slot);
        if (!Version.isStub(Version.form(row))) return;
        records.release(row);
        coldBytes -= Stub.length(row);
        gainOfSlots -= usualGain(table.heap.capacity(slot));
    }

    /** The same for the versions that some index entries refer to. */
    void freeingAll(Longs entries) {
        for (int i = 0; i < entries.size(); i++) if ((int) entries.get(i) != 0) freeing((int) entries.get(i));
    }

    /**
     * Turns what {@link Chains#steadyAsOf} gave for that epoch into a whole version, or 0. It waits for the disk if that was a stub, and the
     * version then fills the buffer. Any thread inside the gate.
     */
    long whole(long found, long epoch, Buffer scratch) {
        long row = found;
        while (row != 0 && Version.isStub(Version.form(row))) {
            int previous = Version.previous(row);
            int length = Stub.length(row);
            long version = records.fetch(row);
            scratch.truncate(0);
            scratch.add(version, length);
            row = Version.epoch(version) <= epoch ? scratch.start() : Chains.undo(table.heap, previous, epoch, scratch);
        }
        return row;
    }

    /** Notes the keys that the writer will open next, in order, as index entries whose references do not count. */
    void expect(Longs hashes) {
        Longs cold = new Longs();
        for (int i = hashes.size() - 1; i >= 0; i--) addCold(KeyIndex.hash(hashes.get(i)), cold);
        expected = cold;
    }

    void expectNone() {
        expected = null;
    }

    /**
     * Brings a key's newest version back into memory, and returns its new reference. The next expected rows come with it, as many as one fetch
     * takes. For the writer.
     *
     * @param warmed gets the new index entry of each row
     */
    int warm(int hash, int head, long epoch, boolean overwrites, LongConsumer warmed) {
        Longs cold = new Longs();
        cold.add(KeyIndex.entry(hash, head));
        Fetch fetch = Fetch.begin(records);
        fetch.add(table.heap.address(head));
        while (!fetch.isFull()) {
            if (fetch.size() < cold.size()) fetch.add(table.heap.address((int) cold.get(fetch.size())));
            else if (expected != null && !expected.isEmpty()) addCold(KeyIndex.hash(expected.removeLast()), cold);
            else break;
        }
        fetch.run();
        for (int i = 0; i < fetch.size(); i++) {
            cold.set(i, install(cold.get(i), fetch.version(i), epoch, overwrites));
            warmed.accept(cold.get(i));
        }
        return (int) cold.get(0);
    }

    /** Adds the entries of the cold rows with that hash, unless the list has them. */
    private void addCold(int hash, Longs cold) {
        int known = cold.size();
        table.index.entriesOf(hash, cold);
        int kept = known;
        for (int i = known; i < cold.size(); i++) {
            long entry = cold.get(i);
            if (Version.isStub(Version.form(table.heap.address((int) entry))) && cold.indexOf(entry) == i)
                cold.set(kept++, entry);
        }
        cold.truncate(kept);
    }

    /** Reads the versions of the stubs that some index entries refer to, in batches. */
    void fetchAll(Longs entries, HintedTable.Fetched then) {
        Longs batch = new Longs();
        for (int next = 0; next < entries.size(); batch.truncate(0)) {
            Fetch fetch = Fetch.begin(records);
            for (; next < entries.size() && !fetch.isFull(); next++) {

                batch.add(entries.get(next));
                fetch.add(table.heap.address((int) entries.get(next)));
            }
            fetch.run();
            for (int i = 0; i < batch.size(); i++) then.accept(batch.get(i), fetch.version(i));
        }
    }

    /**
     * The row comes back as a version of the running epoch, and its stub stays behind it for the readers of earlier ones. So whatever the epoch
     * does to the row, its old version takes no memory. Returns the new index entry.
     */
    private long install(long entry, long version, long epoch, boolean overwrites) {
        int length = Stub.length(table.heap.address((int) entry));
        int whole = table.heap.allocate(length);
        Memory.copy(version, table.heap.address(whole), length);
        int form = Version.form(version);
        if (Version.hasChanges(form))
            table.forgetSavedChanges(table.heap.address(whole) + Version.fieldsOffset(form), Version.epoch(version));
        table.publish(KeyIndex.hash(entry), (int) entry, whole, epoch, overwrites);
        return KeyIndex.entry(KeyIndex.hash(entry), whole);
    }
}
