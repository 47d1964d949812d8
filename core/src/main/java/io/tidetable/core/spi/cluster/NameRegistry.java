package io.tidetable.core.spi.cluster;

import io.tidetable.wire.jobs.JobNames;
import java.util.Optional;

/** Where a named job gets the right to its names, and to start. The job main keeps that list in its own control log, and needs none. */
public interface NameRegistry {
    NameRegistry NONE = _ -> Optional.empty();

    /**
     * Blocks until no other job can take those names. Any thread.
     *
     * @return the refusal, if a name is taken or the list cannot be reached
     */
    Optional<String> reserve(JobNames names);

    /**
     * Whether a new job may give its partitions their first owners. Until then it does no work.
     *
     * @param seeds how many members it was to start with
     */
    default boolean mayStart(int members, int seeds) {
        return members >= seeds;
    }
}
