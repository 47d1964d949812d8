package io.tidetable.core.spi.engine;

import java.util.Collections;
import java.util.List;

/**
 * Says which origins may make records in an epoch. An <em>origin</em> is where a chain of records starts: an event, an update,
 * an expiry, a timer, or a record whose event time has come. An event of a large batch is named by its place in the batch, and
 * any other origin by a negative hash of its content.
 *
 * @param trial whether the epoch only measures what the origins from {@code first} through {@code last} make. A trial is always aborted.
 *     Any other epoch gives up the origins outside that range.
 * @param givenUp the origins that make too much, and so become dead letters, in rising order
 */
public record Origins(boolean trial, long first, long last, List<Long> givenUp) {
    public static final Origins ALL = allBut(List.of());

    /** A trial in which no origin makes anything, and the nodes list the origins that they meet. */
    public static final Origins CENSUS = tryOnly(0, -1);

    /** For an epoch that gives up every origin. */
    public static final Origins NONE = new Origins(false, 0, -1, List.of());

    public enum Treatment {
        RUN,
        /** What it makes is dropped. */
        MUTE,
        /** It becomes a dead letter if it makes anything. */
        GIVE_UP
    }

    public static Origins allBut(List<Long> givenUp) {
        return new Origins(false, Long.MIN_VALUE, Long.MAX_VALUE, givenUp);
    }

    public static Origins tryOnly(long first, long last) {
        return new Origins(true, first, last, List.of());
    }

    public Treatment treatmentOf(long origin) {
        if (origin < first || origin > last) return trial ? Treatment.MUTE : Treatment.GIVE_UP;
        return Collections.binarySearch(givenUp, origin) >= 0 ? Treatment.GIVE_UP : Treatment.RUN;
    }
}
