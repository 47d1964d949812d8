package io.tidetable.bench.measure;

/** What is timed. Each is counted in the second in which the request or event was due. */
public enum Timing {
    READ,
    /** Reads of partitions that a scenario leaves alone. They count as {@link #READ} too. */
    READ_ELSEWHERE,
    UPDATE,
    /** Updates of partitions that a scenario leaves alone. They count as {@link #UPDATE} too. */
    UPDATE_ELSEWHERE,
    /** A moderator's read of its own update, which waits for that update's epoch. */
    READ_BACK,
    /** From when an event was due until every read showed it. */
    FRESHNESS,
    /** How late the generator itself was with a request or a batch. It is part of the other timings. */
    SEND_DELAY
}
