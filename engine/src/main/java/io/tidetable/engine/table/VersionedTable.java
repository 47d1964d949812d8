package io.tidetable.engine.table;

import io.tidetable.engine.memory.BlockPool;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One table in one partition: each key has a chain of versions, newest first.
 *
 * <p>Each epoch notes the versions that it replaced, so they are freed later without being touched, or put back if it
 * aborts. A chain may therefore end in a dangling reference, which only a read below the retained epochs would follow.
 * What is unlinked waits in limbo until the partition's {@link Gate} says that no reader can hold it.
 */
final class VersionedTable {
    /** The index entries that an epoch overwrote; one with no reference stands for a key that it added. */
    private record Replaced(long epoch, Longs entries) {}

    final RowHeap heap;
    final KeyIndex index;
    final Sweeper sweeper = new Sweeper(this);

    private final ArrayDeque<Replaced> recent = new ArrayDeque<>();
    private final List<Replaced> pinned = new ArrayList<>();
    private long[] pinsSeen = {};
    private Replaced current = new Replaced(-1, new Longs());
    private Longs spare = new Longs();

    private final Longs limbo = new Longs();
    private final ArrayDeque<KeyIndex.Segment> segmentsInLimbo = new ArrayDeque<>();
    private int sealedVersions;
    private int sealedSegments;
    private long rows;

    VersionedTable(BlockPool pool) {
        heap = new RowHeap(pool);
        index = new KeyIndex(pool, heap, segmentsInLimbo::add);
    }

    long rows() {
        return rows;
    }

    /** The version that was current at that epoch, or 0. */
    int asOf(int head, long epoch) {
        int version = head;
        while (version != 0 && Version.epoch(heap.address(version)) > epoch)
            version = Version.previous(heap.address(version));
        return version;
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
            if (Version.epoch(old) == epoch) {
                Version.setPrevious(row, Version.previous(old));
                keepsHead = false;
            }
            index.replace(hash, head, version);
            if (!keepsHead) limbo.add(head);
        }
        if (keepsHead) replacedBy(epoch).add(KeyIndex.entry(hash, head));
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
        limbo.add(head);
    }

    /** Drops the versions of an epoch, if it was the last to write. */
    void abort(long epoch) {
        if (current.epoch != epoch) return;
        Longs heads = new Longs();
        for (int i = 0; i < current.entries.size(); i++) {
            int hash = KeyIndex.hash(current.entries.get(i));
            index.entriesOf(hash, heads);
            while (!heads.isEmpty()) {
                int head = (int) heads.removeLast();
                long row = heap.address(head);
                if (Version.epoch(row) != epoch) continue;
                int previous = Version.previous(row);
                rows += (previous == 0 ? 0 : weight(heap.address(previous))) - weight(row);
                swap(hash, head, previous);
            }
        }
        current.entries.truncate(0);
        sweeper.lookAgain();
    }

    /** Moves to limbo every version that no retained epoch shows, and seals what is there for {@link #freeSealed}. */
    void collect(Retention retention) {
        if (!Arrays.equals(pinsSeen, retention.pins())) {
            pinsSeen = retention.pins();
            pinned.removeIf(replaced -> retire(replaced, retention));
        }
        while (!recent.isEmpty() && recent.getFirst().epoch <= retention.oldest()) {
            Replaced replaced = recent.removeFirst();
            if (retire(replaced, retention))
                spare = replaced.entries.array().length > 4096 ? new Longs() : replaced.entries;
            else pinned.add(replaced);
        }
        sealedVersions = limbo.size();
        sealedSegments = segmentsInLimbo.size();
    }

    void freeSealed() {
        for (; sealedSegments > 0; sealedSegments--) index.free(segmentsInLimbo.removeFirst());
        for (int i = 0; i < sealedVersions; i++) heap.free((int) limbo.get(i));
        int left = limbo.size() - sealedVersions;
        System.arraycopy(limbo.array(), sealedVersions, limbo.array(), 0, left);
        limbo.truncate(left);
        if (sealedVersions < limbo.array().length / 8) limbo.trim();
        sealedVersions = 0;
    }

    void close() {
        segmentsInLimbo.forEach(index::free);
        index.close();
        heap.close();
    }

    private Longs replacedBy(long epoch) {
        if (current.epoch != epoch) {
            current = new Replaced(epoch, spare);
            spare = new Longs();
            recent.add(current);
        }
        return current.entries;
    }

    /** Returns whether none of the versions is still pinned. */
    private boolean retire(Replaced replaced, Retention retention) {
        Longs entries = replaced.entries;
        boolean pinsBelow = retention.floor() < replaced.epoch;
        int kept = 0;
        for (int i = 0; i < entries.size(); i++) {
            long entry = entries.get(i);
            int version = (int) entry;
            if (version == 0) continue;
            if (pinsBelow) {
                long born = Version.epoch(heap.address(version));
                if (retention.pinsAny(born, replaced.epoch)) {
                    entries.set(kept++, entry);
                    continue;
                }
                if (retention.floor() < born) unlink(KeyIndex.hash(entry), version);
            }
            limbo.add(version);
        }
        entries.truncate(kept);
        if (kept > 0) entries.trim();
        return kept == 0;
    }

    /** Takes a version out of the middle of its chain, which pinned readers follow further. */
    private void unlink(int hash, int version) {
        long row = heap.address(version);
        long newer = heap.address(index.find(hash, row + Version.HEADER_BYTES, Version.keyLength(Version.form(row))));
        while (Version.previous(newer) != version) newer = heap.address(Version.previous(newer));
        Version.setPrevious(newer, Version.previous(row));
    }

    private static int weight(long row) {
        return Version.isTombstone(Version.form(row)) ? 0 : 1;
    }
}
