package io.tidetable.core.idempotency;

/** Some {@link IdEntries} that were applied at about the same time. A page is only appended to, and expires whole. */
abstract sealed class IdPage permits AnswerPage, RunPage {
    int count;
    long firstStamp = Long.MAX_VALUE;
    long lastStamp;

    // It stays until both the epoch and the batch time have passed.
    long expires;
    long untilMillis;

    /** Keeps its entries readable for another thread until {@link #release}, even if it expires. */
    void retain() {}

    void release() {}

    /** Its first entries. The array may have more, and must not be changed. */
    abstract long[] read(int entries);
}
