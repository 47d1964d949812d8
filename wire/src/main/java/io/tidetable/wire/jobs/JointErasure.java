package io.tidetable.wire.jobs;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.erasure.ErasureState;
import java.util.List;
import java.util.stream.Stream;

/**
 * An erasure of rows in named jobs. Each job that has some of the rows runs an erasure of its own, under its own number.
 *
 * @param number what the caller is given. It is random, and above any epoch.
 * @param namedRows how many rows the caller has named, as a check on one who gives them again
 */
public record JointErasure(
        long number, List<Part> parts, @Since(Format.V7) int namedRows) {
    public static final long FIRST_NUMBER = 1_000_000_000_000_000L;

    /** @param job a {@link NamedJob#number}, or that of main */
    public record Part(long job, long erasure) {
        /** The part of a job that is yet to begin it. No job knows this number, so a client of 0.7.0 cannot take it for done. */
        public static Part awaited(long job) {
            return new Part(job, Long.MAX_VALUE);
        }

        public boolean isAwaited() {
            return equals(awaited(job));
        }
    }

    public record WithRows(JointErasure erasure, List<ErasureState.Row> rows) {}

    /** The numbers of the jobs that are yet to begin a part. */
    public List<Long> awaited() {
        return parts.stream().filter(Part::isAwaited).map(Part::job).toList();
    }

    /** Two callers may take one erasure further at once. No part that either has begun is lost. */
    public JointErasure mergedWith(JointErasure other) {
        return new JointErasure(
                number,
                Stream.concat(parts.stream(), other.parts.stream())
                        .distinct()
                        .filter(part -> !part.isAwaited() || (parts.contains(part) && other.parts.contains(part)))
                        .toList(),
                namedRows);
    }
}
