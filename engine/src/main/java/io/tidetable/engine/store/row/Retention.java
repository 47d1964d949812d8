package io.tidetable.engine.store.row;

import java.util.Arrays;
import java.util.stream.LongStream;

/** The epochs that stay readable: all from {@code oldest} on, and the pinned ones below it, in order. */
public record Retention(long oldest, long[] pins) {
    public static final long[] NO_PINS = {};
    public static final Retention EVERYTHING = new Retention(0, NO_PINS);

    public boolean holds(long epoch) {
        return epoch >= oldest || Arrays.binarySearch(pins, epoch) >= 0;
    }

    /** Whether a pinned epoch lies from {@code from} up to {@code to}. */
    public boolean pinsAny(long from, long to) {
        for (long pin : pins) if (pin >= from) return pin < to;
        return false;
    }

    /** The lowest readable epoch. */
    public long floor() {
        return pins.length > 0 ? pins[0] : oldest;
    }

    /** What both hold: an epoch that has been let go of never comes back. */
    public Retention narrow(Retention wanted) {
        long from = Math.max(oldest, wanted.oldest);
        if (pins.length + wanted.pins.length == 0) return from == oldest ? this : wanted;
        long[] both = LongStream.concat(Arrays.stream(pins), Arrays.stream(wanted.pins))
                .filter(pin -> pin < from
                        && holds(pin)
                        && (pin >= wanted.oldest || Arrays.stream(wanted.pins).anyMatch(p -> p == pin)))
                .sorted()
                .distinct()
                .toArray();
        return new Retention(from, both);
    }
}
