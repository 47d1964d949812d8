package io.tidetable.engine.store;

import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.store.row.KeyIndex;
import io.tidetable.engine.store.row.Version;
import io.tidetable.engine.store.timer.UnfiredTimers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Walks a table a little each epoch, while there is a reason to: it turns expired rows into tombstones, removes
 * tombstones that nobody needs, and moves rows off draining pages. None of that changes what a read or a fold sees.
 */
final class Sweeper {
    private static final int EPOCHS_PER_PASS = 128;
    private static final int EPOCHS_PER_DRAINING_PASS = 16;
    private static final int MIN_ROWS_PER_EPOCH = 32;
    private static final long NOWHERE = -1;

    /** The keys of the expired rows that the last step found and left. */
    final List<byte[]> expired = new ArrayList<>(0);

    private final VersionedTable table;
    private boolean leavesExpired;
    private UnfiredTimers unfired = UnfiredTimers.NONE;

    /** The next hash to look at, and how many the pass under way has left. A pass goes round from where the last one ended. */
    private long position = NOWHERE;

    private long left;
    private boolean inspecting;
    private boolean metDeadline;

    // The epoch of the last step, and where that step began.
    private long steppedIn;
    private long positionBefore;
    private long leftBefore;

    // Lower bounds over the rows written or inspected since the last inspecting pass began.
    private long earliestDeadline = Long.MAX_VALUE;
    private long earliestTombstone = Long.MAX_VALUE;

    /** Changes up to this epoch may be missing from a delta, since their tombstones are gone. */
    private volatile long forgottenThrough;

    Sweeper(VersionedTable table) {
        this.table = table;
    }

    long forgottenThrough() {
        return forgottenThrough;
    }

    /** Whether the table has ever had a row that expires. */
    boolean hasMetDeadline() {
        return metDeadline;
    }

    void noteDeadline(long timeMillis) {
        metDeadline |= timeMillis != Long.MAX_VALUE;
        earliestDeadline = Math.min(earliestDeadline, timeMillis);
    }

    void noteTombstone(long changed) {
        earliestTombstone = Math.min(earliestTombstone, changed);
    }

    /** After an abort, which may have brought back rows that its epoch's inspection had swept away. */
    void lookAgain() {
        if (inspecting) noteDeadline(Long.MIN_VALUE);
    }

    /** After an abort: has the next epoch meet the same expired rows. One of them may be why the epoch made too much. */
    void stepBack(long epoch) {
        if (epoch != steppedIn || expired.isEmpty()) return;
        position = positionBefore;
        left = leftBefore;
        expired.clear();
    }

    /** @param leavesExpired whether the job takes the table's changes, and so must remove each expired row itself */
    void step(
            long epoch, long timeMillis, long floor, long checkpointed, boolean leavesExpired, UnfiredTimers unfired) {
        this.unfired = unfired;
        this.leavesExpired = leavesExpired;
        expired.clear();
        boolean draining = table.heap.isDraining();
        if (left == 0) {
            inspecting = earliestDeadline <= timeMillis || earliestTombstone <= Math.min(floor, checkpointed);
            if (!inspecting && !draining) return;
            if (inspecting) earliestDeadline = earliestTombstone = Long.MAX_VALUE;
            left = KeyIndex.HASH_LIMIT;
            // If each new owner began at the same place, a partition that often changes hands would never get further.
            if (position == NOWHERE) position = epoch % EPOCHS_PER_PASS * (KeyIndex.HASH_LIMIT / EPOCHS_PER_PASS);
        }
        steppedIn = epoch;
        positionBefore = position;
        leftBefore = left;
        long share = KeyIndex.HASH_LIMIT / (draining ? EPOCHS_PER_DRAINING_PASS : EPOCHS_PER_PASS);
        long least = KeyIndex.HASH_LIMIT * MIN_ROWS_PER_EPOCH / (table.index.size() + 1);
        long leftAfter = Math.max(0, left - Math.max(share, least));
        Longs entries = new Longs();
        while (left > leftAfter) {
            entries.truncate(0);
            long next =
                    table.index.collect(position, Math.min(KeyIndex.HASH_LIMIT, position + left - leftAfter), entries);
            for (int i = 0; i < entries.size(); i++) {
                int hash = KeyIndex.hash(entries.get(i));
                int head = (int) entries.get(i);
                boolean stays = !inspecting || inspect(hash, head, epoch, timeMillis, floor, checkpointed);
                if (stays && table.heap.isDraining(head)) move(hash, head);
            }
            if (inspecting) table.index.tidy((int) (next - 1));
            left -= next - position;
            position = next % KeyIndex.HASH_LIMIT;
        }
    }

    /**
     * A whole pass at once, over rows that have no readers and no older versions.
     *
     * @param forgets whether tombstones go too, so that only a base can follow
     */
    void sweepAll(SweepRules.Rule rule, boolean forgets) {
        boolean expires = earliestDeadline <= Math.min(rule.timeMillis(), rule.reportedAfter());
        if (left == 0 && !expires && !(forgets && earliestTombstone != Long.MAX_VALUE)) return;
        left = 0;
        earliestDeadline = earliestTombstone = Long.MAX_VALUE;
        forEachEntry(entry -> sweep(KeyIndex.hash(entry), (int) entry, rule, forgets));
    }

    private void sweep(int hash, int head, SweepRules.Rule rule, boolean forgets) {
        long row = table.heap.address(head);
        int form = Version.form(row);
        long changed = Version.epoch(row);
        boolean deleted = Version.isTombstone(form);
        if (!deleted && !rule.removes(row, form)) {
            noteDeadline(Version.mark(row, form));
        } else if (forgets) {
            forgottenThrough = Math.max(forgottenThrough, changed);
            table.remove(hash, head);
        } else if (deleted) {
            noteTombstone(Version.mark(row, form));
        } else {
            table.publishTombstone(hash, head, changed, changed, true);
        }
    }

    /** Moves all rows off the pages that the table can do without. */
    void compact() {
        table.heap.trim();
        if (!table.heap.isDraining()) return;
        forEachEntry(entry -> {
            if (table.heap.isDraining((int) entry)) move(KeyIndex.hash(entry), (int) entry);
        });
    }

    /** Gives back the pages that spilled rows have thinned out. It goes by slots, since a walk over all keys would cost more than the spilling. */
    void shed() {
        Longs slots = new Longs();
        table.heap.shed(slots);
        for (int i = 0; i < slots.size(); i++) {
            int slot = (int) slots.get(i);
            long key = table.heap.address(slot) + Version.HEADER_BYTES;
            int keyLength = Version.keyLength(Version.form(table.heap.address(slot)));
            // A free slot may hold anything, but the index never leads to one.
            if (Version.HEADER_BYTES + keyLength > table.heap.capacity(slot)) continue;
            int hash = (int) KeyHash.of(key, keyLength);
            if (table.index.find(hash, key, keyLength) == slot) move(hash, slot);
        }
    }

    private void forEachEntry(LongConsumer visitor) {
        Longs entries = new Longs();
        for (long hash = 0; hash < KeyIndex.HASH_LIMIT; ) {
            entries.truncate(0);
            hash = table.index.collect(hash, KeyIndex.HASH_LIMIT, entries);
            for (int i = 0; i < entries.size(); i++) visitor.accept(entries.get(i));
            table.index.tidy((int) (hash - 1));
        }
    }

    /** Returns whether the version is still the key's newest. */
    private boolean inspect(int hash, int head, long epoch, long timeMillis, long floor, long checkpointed) {
        long row = table.heap.address(head);
        int form = Version.form(row);
        long mark = Version.mark(row, form);
        if (!Version.isTombstone(form)) {
            boolean live = unfired.isLive(row, form, timeMillis);
            boolean stays = live || leavesExpired;
            if (stays) noteDeadline(mark);
            else table.publishTombstone(hash, head, epoch, Version.epoch(row), false);
            if (stays && !live) expired.add(Memory.read(row + Version.HEADER_BYTES, Version.keyLength(form)));
            return stays;
        }
        if (Version.epoch(row) > floor || mark > checkpointed) {
            noteTombstone(mark);
            return true;
        }
        forgottenThrough = Math.max(forgottenThrough, mark);
        table.swap(hash, head, 0);
        return false;
    }

    private void move(int hash, int head) {
        int bytes = table.heap.capacity(head);
        int copy = table.heap.allocate(bytes);
        Memory.copy(table.heap.address(head), table.heap.address(copy), bytes);
        table.stubs.added(copy);
        table.swap(hash, head, copy);
    }
}
