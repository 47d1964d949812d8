package io.tidetable.node.jobs;

import io.tidetable.wire.jobs.JobResources;
import io.tidetable.wire.jobs.NamedJob;
import java.util.List;
import java.util.Map;

/**
 * What a node divides among its jobs.
 *
 * @param settings the node's, by name. A child starts from them.
 */
public record NodeShare(Map<String, List<String>> settings, List<String> seeds, long memoryBytes, int workers) {
    /** By default one job's batch work cannot take all of the node's cores. */
    int workersOf(NamedJob job) {
        int asked = job.resources().workers();
        return asked == JobResources.UNSET ? Math.max(1, workers / 2) : Math.min(asked, workers);
    }
}
