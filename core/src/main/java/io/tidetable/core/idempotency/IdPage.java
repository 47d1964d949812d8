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
    /** Open addressing, at most half full: an entry's number plus one. A run has none until it is searched. */
    private char[] index;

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

    /** A run, to which nothing is added. */
    IdPage(long[] entries) {
        this.entries = entries;
        firstStamp = entries[STAMP];
        count = entries.length / WIDTH;
        index = NO_INDEX;
    }

    void add(long[] source, int at) {
        if (count * WIDTH == entries.length) {
            entries = Arrays.copyOf(entries, 2 * entries.length);
            makeIndex(2 * index.length);
        }
        System.arraycopy(source, at, entries, count * WIDTH, WIDTH);
        link(count++);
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

    private void makeIndex(int slots) {
        index = new char[slots];
        for (int number = 0; number < count; number++) link(number);
    }

    private void link(int number) {
        int slot = home(entries[number * WIDTH + HIGH], entries[number * WIDTH + LOW]);
        while (index[slot] != 0) slot = (slot + 1) & (index.length - 1);
        index[slot] = (char) (number + 1);
    }

    int find(long high, long low) {
        if (index.length == 0) makeIndex(4 * Integer.highestOneBit(count));
        for (int slot = home(high, low); index[slot] != 0; slot = (slot + 1) & (index.length - 1)) {
            int at = (index[slot] - 1) * WIDTH;
            if (entries[at + HIGH] == high && entries[at + LOW] == low) return at;
        }
        return -1;
    }

    /** As {@link IdempotencyTable#load}. Not for a run. */
    int load(long high, long low) {
        return index[home(high, low)];
    }

    private int home(long high, long low) {
        return (int) (((high * 31 + low) * 0x9e3779b97f4a7c15L) >>> 40) & (index.length - 1);
    }
}
