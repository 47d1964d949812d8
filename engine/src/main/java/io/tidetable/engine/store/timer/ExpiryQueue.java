package io.tidetable.engine.store.timer;

import io.tidetable.engine.memory.BlockPool;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.store.row.KeyIndex;
import io.tidetable.engine.store.row.Version;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the rows of one partition's watched table in the epoch in which they expire, where the {@code Sweeper} would take a
 * minute. Like a {@link TimerQueue} it holds only hints: for each row with a deadline, one with its key's hash and that time or an
 * earlier one. It is never stored, and only an owner has it.
 *
 * <p>A row that an unfired timer keeps past its deadline has no hint. Only a write ends that state, and the write makes one.
 */
public final class ExpiryQueue {
    private static final int SPARE_HINTS = 256;
    private static final int LEAST_STEPS = 256;
    /** The rows that one epoch wrote share a deadline. An epoch takes this many such groups whole, since a new queue knows no pace yet. */
    private static final int WHOLE_DEADLINES = 2;
    /** Even if all rows expire at once, as in an outage, they are found in about this many epochs. */
    private static final int EPOCHS_PER_TABLE = 64;

    private final HintedTable table;
    private final TimeHeap hints;
    private final Longs entries = new Longs();
    /** The hashes of the rows that were last taken. Their epoch may not have removed them, or may have been aborted. */
    private final Longs taken = new Longs();

    private long takenAtMillis;
    private long writes;
    /** How many hints an epoch looks at. Rows expire at the pace at which they were written, so it follows the busiest epoch. */
    private long steps = LEAST_STEPS;

    ExpiryQueue(HintedTable table, BlockPool pool) {
        this.table = table;
        hints = new TimeHeap(pool);
        build();
    }

    /** @param from the row's deadline before the write, or 0 if that is not known */
    void written(int hash, long from, long to) {
        writes++;
        if (from <= takenAtMillis || to < from) hints.add(to, hash);
    }

    /** The keys of the rows that have expired by then, as far as one epoch's work goes. Call before the epoch writes a row. */
    public List<byte[]> take(long timeMillis, UnfiredTimers unfired) {
        takenAtMillis = Math.max(takenAtMillis, timeMillis);
        steps = Math.max(steps, Math.max(2 * writes, table.rows() / EPOCHS_PER_TABLE));
        writes = 0;
        while (!taken.isEmpty()) {
            table.index().entriesOf((int) taken.removeLast(), entries);
            hintEntries();
        }
        taken.trim();
        if (hints.size() > 2 * table.rows() + SPARE_HINTS) build();
        List<byte[]> expired = new ArrayList<>(0);
        long last = 0;
        for (long step = 0, deadlines = 0; hasDue(timeMillis); step++) {
            if (hints.firstTime() != last) deadlines++;
            if (step >= steps && deadlines > WHOLE_DEADLINES) break;
            last = hints.firstTime();
            takeFirst(timeMillis, unfired, expired);
        }
        return expired;
    }

    /** Whether a row that has not been taken may have expired by then. */
    public boolean hasDue(long timeMillis) {
        return hints.size() > 0 && hints.firstTime() <= timeMillis;
    }

    void close() {
        hints.clear();
    }

    private void takeFirst(long timeMillis, UnfiredTimers unfired, List<byte[]> expired) {
        long time = hints.firstTime();
        int hash = hints.firstHash();
        do hints.removeFirst();
        while (hasDue(time) && hints.firstHash() == hash);
        table.index().entriesOf(hash, entries);
        while (!entries.isEmpty()) {
            long row = table.heap().address((int) entries.removeLast());
            int form = Version.form(row);
            if (Version.isTombstone(form)) continue;
            if (Version.isUnexpired(row, form, timeMillis)) {
                hint(hash, row);
            } else if (!unfired.isLive(row, form, timeMillis)) {
                taken.add(hash);
                expired.add(Memory.read(row + Version.HEADER_BYTES, Version.keyLength(form)));
            }
        }
    }

    private void build() {
        hints.clear();
        for (long from = 0; from < KeyIndex.HASH_LIMIT; hintEntries())
            from = table.index().collect(from, KeyIndex.HASH_LIMIT, entries);
    }

    private void hintEntries() {
        while (!entries.isEmpty()) {
            long entry = entries.removeLast();
            hint(KeyIndex.hash(entry), table.heap().address((int) entry));
        }
    }

    private void hint(int hash, long row) {
        int form = Version.form(row);
        if (!Version.isTombstone(form) && Version.mark(row, form) != Long.MAX_VALUE)
            hints.add(Version.mark(row, form), hash);
    }
}
