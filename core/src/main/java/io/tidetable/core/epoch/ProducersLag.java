package io.tidetable.core.epoch;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * R11: how far behind the producers were whose batches this node no longer holds. One that is pushed back on sends more
 * only after an answer, and a tick in between must not take it to have caught up.
 */
final class ProducersLag {
    private record Note(long queuedNanos, long untilNanos) {}

    /** The greatest first. A note that is smaller than a newer one can never matter. */
    private final Deque<Note> notes = new ArrayDeque<>();

    /** @param untilNanos by when that producer will have sent again, if it has more */
    void note(long queuedNanos, long untilNanos) {
        while (!notes.isEmpty() && notes.getLast().queuedNanos <= queuedNanos) notes.removeLast();
        notes.add(new Note(queuedNanos, untilNanos));
    }

    long greatestNanos(long now) {
        while (!notes.isEmpty() && notes.getFirst().untilNanos < now) notes.removeFirst();
        return notes.isEmpty() ? 0 : notes.getFirst().queuedNanos;
    }
}
