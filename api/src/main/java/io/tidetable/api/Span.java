package io.tidetable.api;

import java.time.Duration;

/**
 * The times that a {@link Window} covers. Time is cut into steps, which start at multiples of their length since 1970, in UTC. The
 * window covers the step in which its clock stands, and as many earlier ones as make up its length.
 *
 * @param length a whole number of steps, and at most {@link #MAX_STEPS}
 * @param step a whole number of seconds
 * @param onlyComplete see {@link #complete}
 */
public record Span(Duration length, Duration step, boolean onlyComplete) {
    public static final int MAX_STEPS = 1440;

    private static final Duration MAX_LENGTH = Duration.ofDays(3660);

    public Span {
        if (step.getSeconds() < 1 || step.getNano() != 0)
            throw new IllegalArgumentException(
                    "a window's step must be a whole number of seconds above 0, not " + step);
        if (length.compareTo(step) < 0 || length.getNano() != 0 || length.getSeconds() % step.getSeconds() != 0)
            throw new IllegalArgumentException(
                    "a window's length must be a whole number of steps, but " + length + " is no multiple of " + step);
        if (length.compareTo(MAX_LENGTH) > 0)
            throw new IllegalArgumentException(
                    "a window may be " + MAX_LENGTH.toDays() + " days long at most, not " + length.toDays());
        if (length.dividedBy(step) > MAX_STEPS)
            throw new IllegalArgumentException("a window may have " + MAX_STEPS + " steps at most, but " + length
                    + " has " + length.dividedBy(step) + " of " + step + ": take a longer step");
    }

    /** At 12:30:20, a window of an hour in steps of a minute covers the times from 11:31:00 until before 12:31:00. */
    public static Span sliding(Duration length, Duration step) {
        return new Span(length, step, false);
    }

    /** A window of one step. At 12:30:20, one of an hour covers the times from 12:00:00 until before 13:00:00. */
    public static Span tumbling(Duration length) {
        return sliding(length, length);
    }

    /** The same window one step earlier, so that it ends before the step in which the clock stands. A tumbling hour is then the last full hour. */
    public Span complete() {
        return new Span(length, step, true);
    }
}
