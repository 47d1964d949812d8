package io.tidetable.core.controller;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * How long a member may be silent. In an overloaded cluster live members fall silent, and expelling them loads the rest
 * further. So the limit follows the silences from which several members have lately come back. The dead never raise it.
 */
final class SilenceLimit {
    /** One or two members that pause say nothing of the rest. */
    private static final int WITNESSES = 3;

    private static final int MARGIN = 3;
    private static final int MOST_TIMES = 8;
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private record Silence(long nanos, long endedNanos) {}

    private final long leastNanos;
    private final Map<String, Silence> longest = new HashMap<>();

    SilenceLimit(long leastNanos) {
        this.leastNanos = leastNanos;
    }

    void cameBack(String node, long silentNanos, long now) {
        if (silentNanos * MARGIN <= leastNanos) return;
        longest.merge(
                node,
                new Silence(silentNanos, now),
                (known, latest) ->
                        known.nanos > latest.nanos && now - known.endedNanos < MEMORY_NANOS ? known : latest);
    }

    long nanos(long now) {
        longest.values().removeIf(silence -> now - silence.endedNanos >= MEMORY_NANOS);
        long common = longest.values().stream()
                .map(Silence::nanos)
                .sorted(Comparator.reverseOrder())
                .skip(WITNESSES - 1)
                .findFirst()
                .orElse(0L);
        return Math.clamp(MARGIN * common, leastNanos, MOST_TIMES * leastNanos);
    }

    /** What one node's own silences allow it, as of the last {@link #nanos}. */
    long own(String node) {
        Silence silence = longest.get(node);
        return MARGIN * (silence == null ? 0 : Math.min(silence.nanos, leastNanos));
    }
}
