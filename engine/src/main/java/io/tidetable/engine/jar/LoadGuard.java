package io.tidetable.engine.jar;

import io.tidetable.wire.JobSpec;

/** Is asked before any of a job's code runs in this process. It refuses with an {@link IllegalArgumentException}. Any thread. */
public interface LoadGuard {
    LoadGuard NONE = new LoadGuard() {};

    /** For a job that is to replace the running one. */
    default void beforeDescribing(JobSpec job) {}

    default void beforeLoading(JobSpec job, int version) {}
}
