package io.tidetable.core.ingest;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Batches of one stream that came over one connection, each starting where the last one ended. A producer sends such
 * batches without waiting for answers, so none of them may be applied unless all before it were the stream's events.
 */
final class Sequence {
    /** The offset of its first batch. */
    final long from;

    /** The offset after its last batch. */
    long to;

    /** The end of the batches that have been turned back since, for their sender to send again. */
    long turnedBackTo;

    /** The offsets of its batches that wait for their answers, lowest first. */
    final Deque<Long> unanswered = new ArrayDeque<>(1);

    private long conflictAt = Long.MAX_VALUE;

    Sequence(long from) {
        this.from = from;
        to = from;
        turnedBackTo = from;
    }

    /** Its batch at that offset has been answered with a conflict. */
    void conflictedAt(long offset) {
        conflictAt = Math.min(conflictAt, offset);
    }

    boolean conflictsBefore(long offset) {
        return conflictAt < offset;
    }
}
