package io.tidetable.core.metadata.decision;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;

/** A deployed job. Its number is its catalog's version. */
public record JobVersion(JobSpec spec, Catalog catalog, long firstEpoch) {
    public int number() {
        return catalog.version();
    }
}
