package io.tidetable.wire.jobs;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.erasure.ErasureState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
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

    /**
     * A part may also stand for an output, under a negative number. Clients of 0.7.0 pass over it as that of a removed job.
     *
     * @param job a {@link NamedJob#number}, or that of main
     */
    public record Part(long job, long erasure) {
        /** The part of a job that is yet to begin it. No job knows this number, so a client of 0.7.0 cannot take it for done. */
        public static Part awaited(long job) {
            return new Part(job, Long.MAX_VALUE);
        }

        /** The output may hold the keys, so a job that begins to follow it needs a further part. */
        public static Part watched(String output) {
            return awaited(numberOf(output));
        }

        /** That job's parts allow for its feed of the output. */
        public static Part followed(String output, long job) {
            return new Part(numberOf(output), job);
        }

        public boolean isAwaited() {
            return isOpen() && job >= 0;
        }

        public boolean isWatched() {
            return isOpen() && job < 0;
        }

        private boolean isOpen() {
            return equals(awaited(job));
        }

        private boolean isFollowed() {
            return !isOpen() && job < 0;
        }

        private static long numberOf(String output) {
            return UUID.nameUUIDFromBytes(output.getBytes(StandardCharsets.UTF_8))
                            .getMostSignificantBits()
                    | Long.MIN_VALUE;
        }
    }

    public record WithRows(JointErasure erasure, List<ErasureState.Row> rows) {}

    /** The numbers of the jobs that are yet to begin a part. */
    public List<Long> awaited() {
        return parts.stream().filter(Part::isAwaited).map(Part::job).toList();
    }

    /** Whether a job is yet to begin a part, or may have to. */
    public boolean isOpen() {
        return parts.stream().anyMatch(Part::isOpen);
    }

    /**
     * Two callers may take one erasure further at once. No part that either has begun is lost. What either has closed stays closed,
     * unless the other has found a new feed.
     */
    public JointErasure mergedWith(JointErasure other) {
        return new JointErasure(
                number,
                Stream.concat(parts.stream(), other.parts.stream())
                        .distinct()
                        .filter(part -> !part.isOpen() || keepsOpen(part, other) || other.keepsOpen(part, this))
                        .toList(),
                namedRows);
    }

    private boolean keepsOpen(Part part, JointErasure other) {
        return parts.contains(part)
                && (other.parts.contains(part)
                        || parts.stream().anyMatch(own -> own.isFollowed() && !other.parts.contains(own)));
    }
}
