package io.tidetable.client;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The records of an output that follow a cursor.
 *
 * @param records in the order of their epochs, and one key's in the order in which the job made them
 * @param missed what lay between the cursor and these records, but is no longer kept
 * @param next where the next page starts
 * @param backlog how many committed records follow this page
 * @param stale whether later epochs may have committed than the nodes that answered know of, work that feeds the output has yet to
 *     run, or the job no longer has the output
 */
public record OutputPage(
        List<OutputRecord> records, Optional<Missed> missed, OutputCursor next, long backlog, boolean stale) {
    public static final int MOST_RECORDS = 100_000;

    /** This page cut after its first records, up to that many, with the cursor that follows them. */
    public OutputPage first(int limit) {
        if (limit >= records.size()) return this;
        List<OutputRecord> rest = records.subList(limit, records.size());
        return new OutputPage(records.subList(0, limit), missed, next.before(rest), backlog + rest.size(), stale);
    }

    /**
     * Records of these epochs, both included, were dropped before they were read.
     *
     * @param records how many; unknown if the reader named an epoch that had gone already
     */
    public record Missed(long fromEpoch, long throughEpoch, OptionalLong records) {
        @Override
        public String toString() {
            return "%s of epochs %d to %d"
                    .formatted(
                            records.isPresent() ? records.getAsLong() + " records" : "records",
                            fromEpoch,
                            throughEpoch);
        }
    }
}
