package io.tidetable.api;

import java.time.Duration;

/**
 * How far apart the times of a {@linkplain KeyedFlow#join join's} two records may be. Both ends count.
 *
 * @param before by how much the right record may be older than the left one
 * @param after by how much it may be newer
 */
public record Within(Duration before, Duration after) {
    private static final Duration MOST = Duration.ofDays(3660);

    public Within {
        for (Duration reach : new Duration[] {before, after})
            if (reach.isNegative() || reach.compareTo(MOST) > 0)
                throw new IllegalArgumentException(
                        "a join's records may be 0 to " + MOST.toDays() + " days apart, not " + reach);
    }

    /** Either record may be the older one. */
    public static Within of(Duration distance) {
        return new Within(distance, distance);
    }

    /** The right record has the left one's time, or follows it by up to that much. */
    public static Within after(Duration delay) {
        return new Within(Duration.ZERO, delay);
    }
}
