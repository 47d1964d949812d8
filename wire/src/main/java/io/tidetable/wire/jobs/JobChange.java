package io.tidetable.wire.jobs;

import io.tidetable.wire.codec.Tag;

/** One change to a job in the {@link JobDirectory}. */
public sealed interface JobChange {
    /** The {@link NamedJob#number}. */
    long job();

    /** A job reserves names before it deploys a version, and reports them again afterwards. */
    @Tag(0x6a01)
    record Claim(long job, JobNames names) implements JobChange {}

    /** @param roomBytes the memory that the fullest node can give to all named jobs together */
    @Tag(0x6a02)
    record Resize(long job, JobResources resources, long roomBytes) implements JobChange {}

    /** Each node then ends the job's process, and deletes its data. */
    @Tag(0x6a03)
    record Remove(long job) implements JobChange {}
}
