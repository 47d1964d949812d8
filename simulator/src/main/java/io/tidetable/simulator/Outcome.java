package io.tidetable.simulator;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one seed went.
 *
 * @param tally what the run reached, by name
 * @param failure null if every check held
 */
public record Outcome(
        long seed,
        long traceHash,
        Map<String, Long> tally,
        @Nullable Throwable failure) {}
