package io.tidetable.wire.jobs;

import java.util.Optional;

/**
 * What a named job gets. In a deploy, {@link #UNSET} leaves a figure as it is, or gives a new job the default.
 *
 * @param partitions fixed for the job's life
 * @param memoryBytes for the job's process on each node. It comes out of the node's memory-limit.
 * @param workers threads for batch work on each node. While it is unset, the job gets half as many as the node has.
 */
public record JobResources(int partitions, long memoryBytes, int workers) {
    public static final int UNSET = 0;
    public static final JobResources DEFAULTS = new JobResources(UNSET, UNSET, UNSET);

    /** The least that any job's process needs. */
    public static final long MIN_MEMORY_BYTES = 1L << 30;

    public static final int MAX_PARTITIONS = 65_536;
    private static final int MAX_WORKERS = 1024;

    public JobResources withPartitions(int count) {
        return new JobResources(count, memoryBytes, workers);
    }

    public JobResources withMemoryBytes(long bytes) {
        return new JobResources(partitions, bytes, workers);
    }

    /** These figures, and those others where these are unset. */
    public JobResources orElse(JobResources others) {
        return new JobResources(
                partitions == UNSET ? others.partitions : partitions,
                memoryBytes == UNSET ? others.memoryBytes : memoryBytes,
                workers == UNSET ? others.workers : workers);
    }

    /** Why no job can run with these, if none can. */
    public Optional<String> problem() {
        if (partitions < 1 || partitions > MAX_PARTITIONS)
            return Optional.of("a job has 1 to " + MAX_PARTITIONS + " partitions");
        if (memoryBytes < MIN_MEMORY_BYTES)
            return Optional.of("a job's memory covers its whole process, so it must be 1GiB at least");
        if (workers < 0 || workers > MAX_WORKERS) return Optional.of("a job has 1 to " + MAX_WORKERS + " workers");
        return Optional.empty();
    }
}
