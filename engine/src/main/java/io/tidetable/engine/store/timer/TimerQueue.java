package io.tidetable.engine.store.timer;

import io.tidetable.engine.memory.BlockPool;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.spill.Stub;
import io.tidetable.engine.store.row.KeyIndex;
import io.tidetable.engine.store.row.Version;

/**
 * Finds the rows of one partition's table whose timer is due. The rows hold the timers, and this holds only hints: for
 * each timer that is set, at least one with its key's hash and its time or an earlier one. So postponing or cancelling a
 * timer costs nothing here. It is never stored, and only an owner has it, which builds it from the rows. See journal/timers.md.
 */
public final class TimerQueue {
    /** Is given a row whose timer is due. The key lies in the row, so it must be copied before any row is written. */
    @FunctionalInterface
    public interface Due {
        void accept(long key, int length, long time);
    }

    /** Hints that are no longer needed may outnumber the rows by this many before they are all made anew. */
    private static final int SPARE_HINTS = 256;

    private static final int CACHED_ROWS = 2048;

    /** Where the timer lies among a row's fields. */
    final int offset;

    private final HintedTable table;
    private final int field;
    private final TimeHeap hints;
    private final Longs entries = new Longs();

    /** The hints that the running epoch has removed, as pairs of time and hash. The rows that an abort brings back need them. */
    private final Longs taken = new Longs();

    private long addedBefore;
    private long added;

    TimerQueue(HintedTable table, BlockPool pool, int field, int offset) {
        this.table = table;
        this.field = field;
        this.offset = offset;
        hints = new TimeHeap(pool);
        build();
    }

    /** Before the epoch writes a row, since hints that were built from its writes would be wrong after an abort. */
    void startEpoch() {
        addedBefore = added;
        added = 0;
        taken.truncate(0);
        taken.trim();
        if (hints.size() > 2 * table.rows() + SPARE_HINTS) build();
    }

    void abort() {
        while (!taken.isEmpty()) {
            int hash = (int) taken.removeLast();
            hints.add(taken.removeLast(), hash);
        }
    }

    /** A row's timer has changed. 0 stands for one that is not set. */
    public void moved(int hash, long from, long to) {
        if (to == 0 || (from != 0 && from <= to)) return;
        hints.add(to, hash);
        added++;
    }

    /** How many hints this epoch and the last have added. */
    public long latelyAdded() {
        return addedBefore + added;
    }

    /** Whether a timer may be due at that time. */
    public boolean hasDue(long time) {
        return hints.size() > 0 && hints.firstTime() <= time;
    }

    /** Fetches the rows that may be due by then together, as many as stay in the cache. */
    public void warmDue(long time) {
        hints.collect(time, CACHED_ROWS, entries);
        table.warmRows(entries);
        entries.truncate(0);
    }

    /** No timer is due before this. */
    public long earliest() {
        return hints.size() == 0 ? Long.MAX_VALUE : hints.firstTime();
    }

    /**
     * Looks at the rows of the earliest hint, and passes on those that are due at just its time. The caller must clear
     * their timers, or report them as {@link #moved} from 0.
     *
     * @param timeMillis the batch time, by which rows expire
     */
    public void takeFirst(long timeMillis, UnfiredTimers unfired, Due due) {
        long time = hints.firstTime();
        int hash = hints.firstHash();
        do hints.removeFirst();
        while (hasDue(time) && hints.firstHash() == hash);
        taken.addPair(time, hash);
        table.index().entriesOf(hash, entries);
        while (!entries.isEmpty()) {
            long row = table.heap().address((int) entries.removeLast());
            int form = Version.form(row);
            long set = unfired.isLive(row, form, timeMillis) ? timerOf(row) : 0;
            // A timer that is set for an earlier time had an earlier hint, and so has been passed on already.
            if (set == time) due.accept(row + Version.HEADER_BYTES, Version.keyLength(form), time);
            else if (set > time) moved(hash, 0, set);
        }
    }

    void close() {
        hints.clear();
    }

    private void build() {
        hints.clear();
        for (long from = 0; from < KeyIndex.HASH_LIMIT; entries.truncate(0)) {
            from = table.index().collect(from, KeyIndex.HASH_LIMIT, entries);
            Longs cold = new Longs();
            for (int i = 0; i < entries.size(); i++) {
                long row = table.heap().address((int) entries.get(i));
                if (Version.isStub(Version.form(row)) && Stub.lacks(row, field)) cold.add(entries.get(i));
                else hint(entries.get(i), row);
            }
            table.fetchCold(cold, this::hint);
        }
    }

    private void hint(long entry, long row) {
        long time = timerOf(row);
        if (time != 0) hints.add(time, KeyIndex.hash(entry));
    }

    private long timerOf(long row) {
        return table.records().timer(row, field, offset);
    }
}
