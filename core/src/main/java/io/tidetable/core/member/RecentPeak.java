package io.tidetable.core.member;

import java.util.ArrayDeque;
import java.util.Deque;

/** The greatest of the durations that have been noted and are not yet forgotten. */
public final class RecentPeak {
    private record Note(long nanos, long untilNanos) {}

    /** The greatest first. A note that is smaller than a newer one can never matter. */
    private final Deque<Note> notes = new ArrayDeque<>();

    /** @param untilNanos when to forget it; no earlier than for the note before */
    public void note(long nanos, long untilNanos) {
        while (!notes.isEmpty() && notes.getLast().nanos <= nanos) notes.removeLast();
        notes.add(new Note(nanos, untilNanos));
    }

    public long greatestNanos(long now) {
        while (!notes.isEmpty() && notes.getFirst().untilNanos < now) notes.removeFirst();
        return notes.isEmpty() ? 0 : notes.getFirst().nanos;
    }
}
