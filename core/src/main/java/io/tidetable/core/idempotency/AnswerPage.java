package io.tidetable.core.idempotency;

import static io.tidetable.core.idempotency.IdEntries.STAMP;
import static io.tidetable.core.idempotency.IdEntries.TAG;
import static io.tidetable.core.idempotency.IdEntries.WIDTH;
import static io.tidetable.core.idempotency.IdEntries.expiresAt;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidetable.core.spi.engine.OffHeap;
import java.lang.foreign.MemorySegment;
import java.util.function.LongPredicate;

/** A page of {@link Answers}. It lies off the heap, and is freed once its table and all its slices have released it. */
final class AnswerPage extends IdPage {
    static final int ENTRY_BYTES = WIDTH * Long.BYTES;

    final int number;
    final int capacity;
    private final MemorySegment words;
    private final Runnable free;
    private int holders = 1;

    /** The newest stamp of a caller's key, or 0. */
    long lastKeyStamp;

    /** The latest time that a caller's key here may carry, unless it is an early key. */
    long latestKeyMillis;

    long oldestErasedStamp = Long.MAX_VALUE;
    long strays = RowTag.NONE;

    AnswerPage(OffHeap memory, int number, int capacity) {
        this.number = number;
        this.capacity = capacity;
        OffHeap.Block block = memory.allocate((long) capacity * ENTRY_BYTES);
        words = block.bytes();
        free = block.free();
    }

    void add(long[] source, int at) {
        for (int word = 0; word < WIDTH; word++) words.setAtIndex(JAVA_LONG, count * WIDTH + word, source[at + word]);
        count++;
        long stamp = source[at + STAMP];
        long tag = source[at + TAG];
        firstStamp = Math.min(firstStamp, stamp);
        lastStamp = Math.max(lastStamp, stamp);
        expires = Math.max(expires, expiresAt(source, at));
        if (tag != RowTag.NONE) lastKeyStamp = Math.max(lastKeyStamp, stamp);
        strays = RowTag.widen(strays, tag);
        if (RowTag.isErased(tag)) oldestErasedStamp = Math.min(oldestErasedStamp, stamp);
    }

    /** For the table's writer. */
    long get(int entry, int word) {
        return words.getAtIndex(JAVA_LONG, entry * WIDTH + word);
    }

    synchronized void erase(LongPredicate tags) {
        for (int entry = 0; lastKeyStamp > 0 && entry < count; entry++) {
            long tag = get(entry, TAG);
            if (!tags.test(tag) && !RowTag.isUnknown(tag)) continue;
            words.setAtIndex(JAVA_LONG, entry * WIDTH + TAG, RowTag.erased(tag));
            oldestErasedStamp = Math.min(oldestErasedStamp, get(entry, STAMP));
        }
    }

    @Override
    synchronized void retain() {
        holders++;
    }

    @Override
    synchronized void release() {
        if (--holders == 0) free.run();
    }

    @Override
    synchronized long[] read(int entries) {
        if (holders == 0) throw new IllegalStateException("this page has been freed");
        return words.asSlice(0, (long) entries * ENTRY_BYTES).toArray(JAVA_LONG);
    }
}
