package io.tidetable.wire.timer;

import java.nio.charset.StandardCharsets;

/**
 * What a failed firing leaves in its timer's field. The firing may be sent again only while the mark is there, and every write that
 * sets or cancels the timer, or deletes the row, removes it. To folds and to timer queues, a marked timer is not set.
 *
 * <p>A fold that finds a marked timer not set may leave out a cancel for that reason. So its read turns the mark into a <em>read</em> one,
 * and the user must then say whether the firing is still wanted.
 *
 * <p>A mark is {@code -8,000,000,000,000,000} less the due time, and a read one is {@code -7,000,000,000,000,000} less that time. No time
 * means either, and a JSON reader's double holds them exactly.
 */
public final class FailureMark {
    /** Ends the key of a dead letter whose firing has left a mark. The firings of releases before 0.9.0 left none. */
    public static final String LETTER_SUFFIX = "-timer";

    private static final long FIRST = -8_000_000_000_000_000L;
    private static final long COUNT = 1_000_000_000_000_000L;

    private FailureMark() {}

    public static long of(long dueMillis) {
        return FIRST - Math.floorMod(dueMillis, COUNT);
    }

    /** The value that a timer's field has once a fold has read it. */
    public static long afterRead(long field) {
        return field <= FIRST && field > FIRST - COUNT ? field + COUNT : field;
    }

    /** When a timer whose field has that value is due, or 0 if it is not set. */
    public static long dueTime(long field) {
        return field <= FIRST + COUNT && field > FIRST - COUNT ? 0 : field;
    }

    public static boolean wasLeftBy(byte[] letterKey) {
        return new String(letterKey, StandardCharsets.UTF_8).endsWith(LETTER_SUFFIX);
    }
}
