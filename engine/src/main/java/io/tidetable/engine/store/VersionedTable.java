package io.tidetable.engine.store;

import io.tidetable.engine.memory.BlockPool;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Gate;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Warmer;
import io.tidetable.engine.spill.SpilledRecords;
import io.tidetable.engine.store.row.Chains;
import io.tidetable.engine.store.row.Changes;
import io.tidetable.engine.store.row.KeyIndex;
import io.tidetable.engine.store.row.Patch;
import io.tidetable.engine.store.row.RankHints;
import io.tidetable.engine.store.row.Retention;
import io.tidetable.engine.store.row.RowHeap;
import io.tidetable.engine.store.row.RowLayout;
import io.tidetable.engine.store.row.Version;
import io.tidetable.engine.store.row.VersionLog;
import io.tidetable.engine.store.timer.HintedTable;
import io.tidetable.engine.store.timer.TableTimers;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One table in one partition: each key has a chain of versions, newest first. An epoch changes the newest in place,
 * having saved a copy or a {@link Patch} in the {@link VersionLog}, or else puts another before it.
 *
 * <p>Each epoch notes the versions that it replaced, so they are freed later without being touched, or put back if it
 * aborts. A chain may therefore end in a dangling reference, which only a read below the retained epochs would follow.
 * What is unlinked waits in {@link Limbo} until the partition's {@link Gate} says that no reader can hold it.
 */
final class VersionedTable implements HintedTable {
    /** The versions that an epoch replaced. */
    private static final class Replaced {
        /** Index entries for those in slots of the heap. One with no reference stands for a key that the epoch added. */
        final Longs inSlots = new Longs();

        /** The pages that hold the others. */
        final Longs logPages = new Longs();

        long epoch = -1;
    }

    private static final int MAX_SPARE_ENTRIES = 4096;
    private static final int HEADER_AND_KEY_BYTES = 64;

    final RowHeap heap;
    final KeyIndex index;
    final Sweeper sweeper = new Sweeper(this);
    final TableTimers timers = new TableTimers();
    final Limbo limbo = new Limbo();
    final VersionLog log;
    final Stubs stubs;

    /** Null until a query asks for an order that the job ranks by. Only the writer changes it. */
    volatile @Nullable RankHints ranks;

    /** The epoch of the last checkpoint that was begun. A wrong one only makes a delta longer. */
    volatile long checkpointEpoch;

    private final Supplier<RowLayout> layout;
    private final ArrayDeque<Replaced> recent = new ArrayDeque<>(4);
    private final List<Replaced> pinned = new ArrayList<>();
    private Replaced current = new Replaced();
    private @Nullable Replaced spare;
    private long[] pinsSeen = Retention.NO_PINS;
    private long rows;

    VersionedTable(BlockPool pool, SpilledRecords records, Supplier<RowLayout> layout) {
        this.layout = layout;
        stubs = new Stubs(this, records);
        heap = new RowHeap(pool);
        log = new VersionLog(heap);
        index = new KeyIndex(pool, heap, limbo::addSegment);
    }

    @Override
    public KeyIndex index() {
        return index;
    }

    @Override
    public RowHeap heap() {
        return heap;
    }

    @Override
    public SpilledRecords records() {
        return stubs.records;
    }

    @Override
    public void fetchCold(Longs entries, Fetched then) {
        stubs.fetchAll(entries, then);
    }

    @Override
    public long rows() {
        return rows;
    }

    /** Call before an epoch first changes a version that has {@link Changes}: drops those that a checkpoint has seen. */
    void forgetSavedChanges(long fields, long writtenIn) {
        if (writtenIn <= checkpointEpoch) Changes.restart(fields, writtenIn);
    }

    /** Readies the log for an epoch's copies. */
    void startEpoch(long epoch) {
        replacedBy(epoch);
    }

    /**
     * Makes a finished version the key's newest.
     *
     * @param head the newest so far, or 0
     * @param overwrite whether {@code head} is dropped even if an earlier epoch wrote it
     */
    void publish(int hash, int head, int version, long epoch, boolean overwrite) {
        long row = heap.address(version);
        Version.setEpoch(row, epoch);
        Version.setPrevious(row, overwrite ? 0 : head);
        rows += weight(row);
        boolean keepsHead = !overwrite;
        if (head == 0) {
            index.insert(hash, version);
        } else {
            long old = heap.address(head);
            rows -= weight(old);
            // A version of this epoch is shown to nobody, but a patch cannot be read without it.
            if (Version.epoch(old) == epoch && (overwrite || Patch.behind(heap, old) == 0)) {
                Version.setPrevious(row, Version.previous(old));
                keepsHead = false;
            }
            index.replace(hash, head, version);
            if (!keepsHead) limbo.addVersion(head);
        }
        if (keepsHead) replacedBy(epoch).inSlots.add(KeyIndex.entry(hash, head));
    }

    /** @param changed the last epoch that changed the row, which a checkpoint must cover before the tombstone may go */
    void publishTombstone(int hash, int head, long epoch, long changed, boolean overwrite) {
        long old = heap.address(head);
        int form = Version.keyLength(Version.form(old)) | Version.MARKED | Version.TOMBSTONE;
        int tombstone = heap.allocate(Version.fieldsOffset(form));
        long row = heap.address(tombstone);
        Memory.copy(old, row, Version.markOffset(form));
        Version.setForm(row, form);
        Memory.putLong(row + Version.markOffset(form), changed);
        publish(hash, head, tombstone, epoch, overwrite);
        sweeper.noteTombstone(changed);
    }

    /** Swaps a key's newest version for a copy of it, or for nothing, unknown to any epoch. */
    void swap(int hash, int head, int copy) {
        index.replace(hash, head, copy);
        limbo.addVersion(head);
    }

    /** Lists of index entries for the versions that only pinned epochs show. */
    List<Longs> pinnedVersions() {
        return pinned.stream().map(replaced -> replaced.inSlots).toList();
    }

    /** Swaps one of the {@link #pinnedVersions} for a copy of it. */
    void swapPinned(Longs entries, int place, int copy) {
        long entry = entries.get(place);
        relink(entry, copy);
        entries.set(place, KeyIndex.entry(KeyIndex.hash(entry), copy));
        limbo.addVersion((int) entry);
    }

    /** Removes a key and leaves no tombstone, unknown to any epoch. */
    void remove(int hash, int head) {
        rows -= weight(heap.address(head));
        swap(hash, head, 0);
    }

    /** Drops the versions of an epoch, if it was the last to write. */
    void abort(long epoch, Gate gate) {
        timers.abort();
        sweeper.stepBack(epoch);
        if (current.epoch != epoch) return;
        putBack(current.inSlots, epoch);
        putBack(changeBack(takeSaved(current), gate), epoch);
        while (!current.logPages.isEmpty()) limbo.addPage(current.logPages.removeLast());
        sweeper.lookAgain();
    }

    /** Between epochs: gives up the free slots, the spare pages and the room in the index. */
    void shrinkToFit() {
        log.shrink();
        index.tidyAll();
        sweeper.shed();
    }

    /** Moves to limbo every version that no retained epoch shows, and seals what is there for {@link #freeSealed}. */
    void collect(Retention retention) {
        if (stubs.any()) stubs.expectNone();
        if (!Arrays.equals(pinsSeen, retention.pins())) {
            pinsSeen = retention.pins();
            pinned.removeIf(replaced -> retire(replaced, retention));
        }
        while (!recent.isEmpty() && recent.getFirst().epoch <= retention.oldest()) {
            Replaced replaced = recent.removeFirst();
            if (!retire(replaced, retention)) pinned.add(replaced);
            else if (replaced.inSlots.capacity() <= MAX_SPARE_ENTRIES) spare = replaced;
        }
        limbo.seal();
    }

    void freeSealed() {
        limbo.freeSealed(this);
    }

    void close() {
        limbo.seal();
        limbo.freeSealed(this);
        if (stubs.any()) releaseStubs();
        timers.close();
        index.close();
        heap.close();
    }

    private void releaseStubs() {
        for (Replaced replaced : recent) stubs.freeingAll(replaced.inSlots);
        for (Replaced replaced : pinned) stubs.freeingAll(replaced.inSlots);
        Longs entries = new Longs();
        for (long hash = 0; hash < KeyIndex.HASH_LIMIT; entries.truncate(0)) {
            hash = index.collect(hash, KeyIndex.HASH_LIMIT, entries);
            stubs.freeingAll(entries);
        }
    }

    private Replaced replacedBy(long epoch) {
        if (current.epoch != epoch) open(epoch);
        return current;
    }

    private void open(long epoch) {
        Replaced next = spare == null ? new Replaced() : spare;
        spare = null;
        log.startEpoch(next.logPages);
        recent.add(next);
        next.epoch = epoch;
        current = next;
    }

    /**
     * Copies saved versions back over the rows that were changed in place, and returns the entries that are left for {@link #putBack}.
     *
     * <p>Two kinds of reader could be misled. One has been copying a row since before the epoch changed it, and would find the same
     * stamp at both ends of its copy. The other has seen the aborted stamp, and is about to follow the row's link to the saved version.
     * So the bytes and then the links change only after a moment at which the partition had no reader.
     */
    private Longs changeBack(Longs saved, Gate gate) {
        if (!gate.hasNoReaders()) return saved;
        Longs left = new Longs();
        Longs changed = new Longs();
        for (int i = 0; i < saved.size(); i++) {
            if (i % ProbeBatch.SIZE == 0) warmChains(saved, i, Integer.MAX_VALUE);
            long entry = saved.get(i);
            int head = headOf(entry);
            if (head != 0 && copyBack((int) entry, head)) changed.add(KeyIndex.entry(KeyIndex.hash(entry), head));
            else left.add(entry);
        }
        VarHandle.fullFence();
        boolean unread = gate.hasNoReaders();
        while (!changed.isEmpty()) {
            long entry = changed.removeLast();
            long row = heap.address((int) entry);
            int copy = Version.previous(row);
            if (unread) Version.setPrevious(row, Version.previous(heap.address(copy)));
            else swap(KeyIndex.hash(entry), (int) entry, intoSlot((int) entry, copy));
        }
        return left;
    }

    /** Returns false if the newest version is not simply that saved one with other values. */
    private boolean copyBack(int saved, int head) {
        long copy = heap.address(saved);
        long row = heap.address(head);
        if (Version.previous(row) != saved || Version.form(copy) != (Version.form(row) | Version.SAVED)) return false;
        int bytes = layout.get().versionBytes(copy);
        if (bytes > heap.capacity(head)) return false;
        Memory.copy(copy + Version.HEADER_BYTES, row + Version.HEADER_BYTES, bytes - Version.HEADER_BYTES);
        VarHandle.storeStoreFence();
        Version.setEpoch(row, Version.epoch(copy));
        return true;
    }

    /** Replaces that epoch's versions with those before them, which take new slots if they were saved. Readers may be at work. */
    private void putBack(Longs entries, long epoch) {
        Longs heads = new Longs();
        while (!entries.isEmpty()) {
            int hash = KeyIndex.hash(entries.removeLast());
            index.entriesOf(hash, heads);
            while (!heads.isEmpty()) {
                int head = (int) heads.removeLast();
                long row = heap.address(head);
                if (Version.epoch(row) != epoch) continue;
                int previous = Version.previous(row);
                if (previous != 0 && Version.epoch(heap.address(previous)) == epoch) {
                    limbo.addVersion(previous);
                    previous = Version.previous(heap.address(previous));
                }
                if (previous != 0 && Version.isSaved(heap.address(previous))) previous = intoSlot(head, previous);
                rows += (previous == 0 ? 0 : weight(heap.address(previous))) - weight(row);
                swap(hash, head, previous);
            }
        }
    }

    /** Returns whether none of the versions is still pinned. Those that are must outlive the log's pages, and so move. */
    private boolean retire(Replaced replaced, Retention retention) {
        boolean pinsBelow = retention.floor() < replaced.epoch;
        // First, while the versions that patches need are still in their chains.
        if (pinsBelow) moveOutPinned(replaced, retention);
        Longs slots = replaced.inSlots;
        int kept = 0;
        for (int i = 0; i < slots.size(); i++) {
            long entry = slots.get(i);
            if ((int) entry == 0) continue;
            if (pinsBelow && stays(entry, replaced.epoch, retention)) slots.set(kept++, entry);
            else limbo.addVersion((int) entry);
        }
        slots.truncate(kept);
        while (!replaced.logPages.isEmpty()) limbo.addPage(replaced.logPages.removeLast());
        if (slots.isEmpty()) return true;
        slots.trim();
        return false;
    }

    private void moveOutPinned(Replaced replaced, Retention retention) {
        Longs saved = takeSaved(replaced);
        for (int i = 0; i < saved.size(); i++) {
            if (i % ProbeBatch.SIZE == 0) warmChains(saved, i, HEADER_AND_KEY_BYTES);
            long entry = saved.get(i);
            if (!stays(entry, replaced.epoch, retention)) continue;
            int moved = intoSlot(headOf(entry), (int) entry);
            relink(entry, moved);
            replaced.inSlots.add(KeyIndex.entry(KeyIndex.hash(entry), moved));
        }
    }

    /** Brings the next batch's index slots and newest versions into the cache. One by one, they cost as much as a fold. */
    private void warmChains(Longs entries, int from, int mostBytes) {
        Warmer warmer = Scratch.emptied().warmer;
        int end = Math.min(from + ProbeBatch.SIZE, entries.size());
        for (int i = from; i < end; i++)
            warmer.add(index.homeSlot(KeyIndex.hash(entries.get(i))), KeyIndex.USUAL_PROBE_BYTES);
        warmer.load();
        for (int i = from; i < end; i++) {
            int head = index.guess(KeyIndex.hash(entries.get(i)));
            if (head != 0) warmer.add(heap.address(head), Math.min(mostBytes, heap.capacity(head)));
        }
        warmer.load();
    }

    /** The same for the whole rows of all the entries, of which only the hashes count. The cold ones are fetched together once one is opened. */
    @Override
    public void warmRows(Longs entries) {
        if (stubs.any()) stubs.expect(entries);
        for (int from = 0; from < entries.size(); from += ProbeBatch.SIZE) warmChains(entries, from, Integer.MAX_VALUE);
    }

    private Longs takeSaved(Replaced replaced) {
        Longs entries = new Longs();
        log.takeEntries(replaced.logPages, layout.get(), Scratch.emptied().warmer, entries);
        return entries;
    }

    /** Whether a pin shows the version. If not, it is taken out of the middle of its chain, which pinned readers follow further. */
    private boolean stays(long entry, long replacedAt, Retention retention) {
        long row = heap.address((int) entry);
        long born = Version.epoch(row);
        if (retention.pinsAny(born, replacedAt)) return true;
        if (retention.floor() < born) relink(entry, Version.previous(row));
        return false;
    }

    /** Has the version before which an entry's lies lead to another. */
    private void relink(long entry, int other) {
        long newer = heap.address(headOf(entry));
        while (Version.previous(newer) != (int) entry) newer = heap.address(Version.previous(newer));
        VarHandle.releaseFence();
        Version.setPrevious(newer, other);
    }

    private int headOf(long entry) {
        long row = heap.address((int) entry);
        return index.find(KeyIndex.hash(entry), row + Version.HEADER_BYTES, Version.keyLength(Version.form(row)));
    }

    /** A patch gives a whole slot's bytes, all of which older patches may rely on. */
    private int intoSlot(int head, int saved) {
        long row = heap.address(saved);
        if (!Version.isPatch(row)) return copyToSlot(row, layout.get().versionBytes(row));
        Buffer whole = Scratch.emptied().row;
        long patched = stubs.whole(Chains.steadyAsOf(heap, head, Version.epoch(row), whole), Version.epoch(row), whole);
        return copyToSlot(patched, whole.size());
    }

    private int copyToSlot(long row, int bytes) {
        int version = heap.allocate(bytes);
        Memory.copy(row, heap.address(version), bytes);
        Version.setForm(heap.address(version), Version.form(row) & ~Version.SAVED);
        return version;
    }

    private static int weight(long row) {
        return Version.isTombstone(Version.form(row)) ? 0 : 1;
    }
}
