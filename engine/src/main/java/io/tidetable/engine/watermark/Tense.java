package io.tidetable.engine.watermark;

/** How an event's time lay to batch time when it was reported. The watermark's row holds the ordinal, so the order is fixed. */
enum Tense {
    PAST,
    PRESENT,
    FUTURE;

    static Tense of(long time, long batchMillis) {
        if (time > batchMillis + SourceWatermark.JUMP_MILLIS) return FUTURE;
        return time < batchMillis - SourceWatermark.JUMP_MILLIS ? PAST : PRESENT;
    }

    /** @param stepMillis counted only up to batch time */
    boolean isJump(long stepMillis, long latenessMillis) {
        return stepMillis > latenessMillis && (this == FUTURE || stepMillis > SourceWatermark.JUMP_MILLIS);
    }

    /** Whether such a step past all streams may not leave the silent ones behind. One to the present may. */
    boolean leads(long stepMillis, long latenessMillis) {
        return this != PRESENT && isJump(stepMillis, latenessMillis);
    }
}
