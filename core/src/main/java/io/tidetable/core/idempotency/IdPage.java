package io.tidetable.core.idempotency;

import static io.tidetable.core.idempotency.IdEntries.HIGH;
import static io.tidetable.core.idempotency.IdEntries.LOW;
import static io.tidetable.core.idempotency.IdEntries.STAMP;
import static io.tidetable.core.idempotency.IdEntries.TAG;
import static io.tidetable.core.idempotency.IdEntries.WIDTH;
import static io.tidetable.core.idempotency.IdEntries.expiresAt;

import java.util.Arrays;
import java.util.function.LongPredicate;

/** An append-only part of an {@link IdempotencyTable}, which expires whole. */
final class IdPage {
    private static final char[] NO_INDEX = {};

    long[] entries;
    /** Open addressing, at most half full: an entry's number plus one. It has the first {@link #indexed} entries. */
    private char[] index;

    private int indexed;

    int count;
    long expires;
    long untilMillis;
    /** The newest stamp of a caller's key, or 0. */
    long lastKeyStamp;

    /** The latest time that a caller's key here may carry, unless it is an early key. */
    long latestKeyMillis;

    long oldestErasedStamp = Long.MAX_VALUE;

    long strays = RowTag.NONE;
    final long firstStamp;

    IdPage(long firstStamp) {
        this.firstStamp = firstStamp;
        entries = new long[4 * WIDTH];
        index = new char[8];
    }

    private IdPage(long firstStamp, long[] entries) {
        this.firstStamp = firstStamp;
        this.entries = entries;
        index = NO_INDEX;
    }

    /** For {@link #addAll}. It never grows. */
    static IdPage unindexed(long firstStamp, int room) {
        return new IdPage(firstStamp, new long[room * WIDTH]);
    }

    int room() {
        return entries.length / WIDTH - count;
    }

    /** Adds ids without tags, and leaves it to a search to index them. */
    void addAll(long[] source) {
        System.arraycopy(source, 0, entries, count * WIDTH, source.length);
        count += source.length / WIDTH;
    }

    void add(long[] source, int at) {
        if (count * WIDTH == entries.length) {
            entries = Arrays.copyOf(entries, 2 * entries.length);
            emptyIndex(2 * index.length);
        }
        System.arraycopy(source, at, entries, count * WIDTH, WIDTH);
        count++;
        fillIndex();
        expires = Math.max(expires, expiresAt(source, at));
        if (source[at + TAG] != RowTag.NONE) lastKeyStamp = Math.max(lastKeyStamp, source[at + STAMP]);
        strays = RowTag.widen(strays, source[at + TAG]);
        if (RowTag.isErased(source[at + TAG])) oldestErasedStamp = Math.min(oldestErasedStamp, source[at + STAMP]);
    }

    void erase(LongPredicate tags) {
        for (int at = 0; lastKeyStamp > 0 && at < count * WIDTH; at += WIDTH) {
            if (!tags.test(entries[at + TAG]) && !RowTag.isUnknown(entries[at + TAG])) continue;
            entries[at + TAG] = RowTag.erased(entries[at + TAG]);
            oldestErasedStamp = Math.min(oldestErasedStamp, entries[at + STAMP]);
        }
    }

    private void emptyIndex(int slots) {
        index = new char[slots];
        indexed = 0;
    }

    private void fillIndex() {
        while (indexed < count) link(indexed++);
    }

    private void link(int number) {
        int slot = home(entries[number * WIDTH + HIGH], entries[number * WIDTH + LOW]);
        while (index[slot] != 0) slot = (slot + 1) & (index.length - 1);
        index[slot] = (char) (number + 1);
    }

    int find(long high, long low) {
        if (index.length == 0) emptyIndex(4 * Integer.highestOneBit(entries.length / WIDTH));
        fillIndex();
        for (int slot = home(high, low); index[slot] != 0; slot = (slot + 1) & (index.length - 1)) {
            int at = (index[slot] - 1) * WIDTH;
            if (entries[at + HIGH] == high && entries[at + LOW] == low) return at;
        }
        return -1;
    }

    /** As {@link IdempotencyTable#load}. Not for an {@link #unindexed} page. */
    int load(long high, long low) {
        return index[home(high, low)];
    }

    private int home(long high, long low) {
        return (int) (((high * 31 + low) * 0x9e3779b97f4a7c15L) >>> 40) & (index.length - 1);
    }
}
