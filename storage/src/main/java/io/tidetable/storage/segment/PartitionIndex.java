package io.tidetable.storage.segment;

import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.storage.io.Frame;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where one partition's chunks of one kind lie, in 48 bytes each. The rows are sorted, newest last, so that nearly every
 * insertion is an append.
 *
 * <pre>
 * to:64 | from:64 | term:64 | part:32 last:1 bytes:31 | offset in eights:32 length:32 | segment's slot:64
 * </pre>
 *
 * It keeps the segments' live bytes in step.
 */
public final class PartitionIndex {
    private static final int WORDS = 6;
    private static final int BYTES_BITS = 31;
    private static final int MIN_ROWS = 4;

    private final int partition;
    private final ChunkId.Kind kind;
    private final SegmentSlots slots;
    private long[] rows = new long[0];
    private int size;

    PartitionIndex(int partition, ChunkId.Kind kind, SegmentSlots slots) {
        this.slots = slots;
        this.partition = partition;
        this.kind = kind;
    }

    public int size() {
        return size;
    }

    /** Loads the last row and the place of the next. The caller must make some use of the result. */
    long loadEnd() {
        return size == 0 ? 0 : rows[(size - 1) * WORDS] + rows[Math.min(rows.length, (size + 1) * WORDS) - 1];
    }

    Segment segment(int row) {
        return slots.get(slot(row));
    }

    public ChunkId id(int row) {
        int at = row * WORDS;
        long part = rows[at + 3] >> BYTES_BITS;
        return new ChunkId(partition, rows[at + 2], kind, rows[at + 1], rows[at], (int) (part >> 1), (part & 1) != 0);
    }

    public int bytes(int row) {
        return (int) rows[row * WORDS + 3] & Integer.MAX_VALUE;
    }

    Place place(int row) {
        long offset = (rows[row * WORDS + 4] >>> 32) * Frame.ALIGNMENT;
        return new Place(id(row), segment(row), offset, length(row), bytes(row));
    }

    @Nullable
    Place find(ChunkId id) {
        int row = search(id);
        return row < 0 ? null : place(row);
    }

    void put(Place place) {
        ChunkId id = place.id();
        int row = search(id);
        if (row >= 0) {
            release(row);
        } else {
            row = -row - 1;
            // By a half to a whole, or all partitions would copy their rows in the same epoch.
            if (size == capacity()) resize(Math.max(MIN_ROWS, size + size * (32 + partition % 32) / 64));
            move(row, row + 1, size - row);
            size++;
        }
        int at = row * WORDS;
        rows[at] = id.to();
        rows[at + 1] = id.from();
        rows[at + 2] = id.term();
        rows[at + 3] = partAndLast(id) << BYTES_BITS | place.bytes();
        rows[at + 4] = (place.offset() / Frame.ALIGNMENT) << 32 | place.length();
        rows[at + 5] = slots.add(place.segment(), place.length());
    }

    /** Whether any was removed. */
    public boolean removeIf(Predicate<ChunkId> unwanted) {
        int kept = 0;
        for (int row = 0; row < size; row++) {
            if (unwanted.test(id(row))) release(row);
            else if (kept++ != row) move(row, kept - 1, 1);
        }
        if (kept == size) return false;
        // Lineage grows back to the size that it had before a checkpoint, so that much room is kept.
        if (kept == 0) resize(0);
        else if (size < capacity() / 4) resize(size * 2);
        size = kept;
        return true;
    }

    private int length(int row) {
        return (int) rows[row * WORDS + 4];
    }

    private int slot(int row) {
        return (int) rows[row * WORDS + 5];
    }

    private int capacity() {
        return rows.length / WORDS;
    }

    private void release(int row) {
        segment(row).dropped(id(row));
        slots.remove(slot(row), length(row));
    }

    private void move(int from, int to, int count) {
        System.arraycopy(rows, from * WORDS, rows, to * WORDS, count * WORDS);
    }

    private void resize(int capacity) {
        rows = Arrays.copyOf(rows, capacity * WORDS);
    }

    /** As {@link Arrays#binarySearch}. */
    private int search(ChunkId id) {
        if (size == 0 || compare(size - 1, id) < 0) return -size - 1;
        int low = 0;
        for (int high = size - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int order = compare(middle, id);
            if (order == 0) return middle;
            if (order < 0) low = middle + 1;
            else high = middle - 1;
        }
        return -low - 1;
    }

    private int compare(int row, ChunkId id) {
        int at = row * WORDS;
        if (rows[at] != id.to()) return Long.compare(rows[at], id.to());
        if (rows[at + 1] != id.from()) return Long.compare(rows[at + 1], id.from());
        if (rows[at + 2] != id.term()) return Long.compare(rows[at + 2], id.term());
        return Long.compare(rows[at + 3] >> BYTES_BITS, partAndLast(id));
    }

    private static long partAndLast(ChunkId id) {
        return (long) id.part() << 1 | (id.last() ? 1 : 0);
    }
}
