package io.tidetable.core.idempotency;

import static io.tidetable.core.idempotency.IdEntries.HIGH;
import static io.tidetable.core.idempotency.IdEntries.LOW;
import static io.tidetable.core.idempotency.IdEntries.STAMP;
import static io.tidetable.core.idempotency.IdEntries.WIDTH;

/** A page of {@link IdRuns}. It lies on the heap, and gets an index only if it is searched. */
final class RunPage extends IdPage {
    private static final char[] NO_INDEX = {};

    final long[] entries;

    /** Open addressing, at most half full: an entry's number plus one. It has the first {@link #indexed} entries. */
    private char[] index = NO_INDEX;

    private int indexed;

    RunPage(long firstStamp, int room) {
        this.firstStamp = firstStamp;
        entries = new long[room * WIDTH];
    }

    int room() {
        return entries.length / WIDTH - count;
    }

    /** @param source in the order of their stamps */
    void addAll(long[] source) {
        System.arraycopy(source, 0, entries, count * WIDTH, source.length);
        count += source.length / WIDTH;
        lastStamp = Math.max(lastStamp, source[source.length - WIDTH + STAMP]);
    }

    @Override
    long[] read(int first) {
        return entries;
    }

    /** Where the id's entry starts, or -1. */
    int find(long high, long low) {
        if (index.length == 0) index = new char[4 * Integer.highestOneBit(entries.length / WIDTH)];
        while (indexed < count) link(indexed++);
        for (int slot = home(high, low); index[slot] != 0; slot = (slot + 1) & (index.length - 1)) {
            int at = (index[slot] - 1) * WIDTH;
            if (entries[at + HIGH] == high && entries[at + LOW] == low) return at;
        }
        return -1;
    }

    private void link(int number) {
        int slot = home(entries[number * WIDTH + HIGH], entries[number * WIDTH + LOW]);
        while (index[slot] != 0) slot = (slot + 1) & (index.length - 1);
        index[slot] = (char) (number + 1);
    }

    private int home(long high, long low) {
        return (int) (((high * 31 + low) * 0x9e3779b97f4a7c15L) >>> 40) & (index.length - 1);
    }
}
