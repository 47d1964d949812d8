package io.tidetable.core.spi.cluster;

import io.tidetable.wire.jobs.JobNames;
import java.util.Optional;

/** Where a named job gets the right to its names. The job main keeps that list in its own control log, and needs none. */
public interface NameRegistry {
    NameRegistry NONE = _ -> Optional.empty();

    /**
     * Blocks until no other job can take those names. Any thread.
     *
     * @return the refusal, if a name is taken or the list cannot be reached
     */
    Optional<String> reserve(JobNames names);
}
