package io.tidetable.core.wal.copy;

import io.tidetable.core.message.FlatEntries;
import io.tidetable.core.message.FlatEntry;
import io.tidetable.core.message.Tail;
import io.tidetable.core.wal.PendingRows;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** This node's copy of the uncommitted part of one term's log. Its entries stay encoded, and are never overwritten. */
final class SegmentCopy {
    private static final byte[] NO_BYTES = {};

    private final int partition;
    private final long term;
    private long endPosition;
    private byte[] bytes;
    private int from;
    private int to;
    private int count;

    /** Null unless a read has asked since entries were last dropped. */
    private @Nullable LastStamps stamps;

    SegmentCopy(Tail tail) {
        partition = tail.partition();
        term = tail.term();
        endPosition = tail.end();
        FlatEntries entries = FlatEntries.of(tail.entries());
        bytes = new byte[entries.bytes()];
        to = entries.copyTo(bytes, 0);
        count = entries.size();
    }

    void append(FlatEntry entry) {
        if (entry.length() > bytes.length - to) {
            bytes = Arrays.copyOfRange(bytes, from, from + 2 * (to - from + entry.length()));
            to -= from;
            from = 0;
        }
        to = entry.copyTo(bytes, to);
        count++;
        endPosition = entry.position() + 1;
        if (stamps != null) stamps.add(entry.decode());
    }

    void dropUpTo(long committed) {
        var first = new FlatEntry();
        for (; count > 0 && first.open(bytes, from).stamp() <= committed; count--) {
            from = first.end();
            stamps = null;
        }
        if (count > 0) return;
        bytes = NO_BYTES;
        from = to = 0;
    }

    /** The highest stamp among the entries with that {@link PendingRows#key}, or 0. */
    long lastStamp(long rowKey) {
        if (stamps == null) {
            stamps = new LastStamps();
            entries().forEach(stamps::add);
        }
        return stamps.of(rowKey);
    }

    Tail uncommitted(long committed) {
        dropUpTo(committed);
        return new Tail(partition, term, endPosition, entries());
    }

    private FlatEntries entries() {
        return FlatEntries.in(bytes, from, count);
    }
}
