package io.tidetable.client;

import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.jobs.JobResources;
import io.tidetable.wire.jobs.JobStatus;
import java.util.Collection;
import java.util.List;

/** Lists, deploys and removes a cluster's jobs by name. The calls block, and all but {@link #list} need the admin right. */
public interface Jobs {
    /**
     * The jobs that the account may read.
     *
     * @throws RefusedException FORBIDDEN if there is none
     */
    List<JobStatus> list();

    /**
     * Starts another job, or replaces the one of that name, and returns once it serves. A taken table name, or a job that does
     * not fit in memory, is refused before anything starts.
     */
    void deploy(String name, Deployment deployment, JobResources resources);

    default void deploy(String name, JobSpec job) {
        deploy(name, Deployment.of(job), JobResources.DEFAULTS);
    }

    /** Changes a named job's memory at once. The size of its heap and its workers change when each of its processes next starts. */
    void resize(String name, JobResources resources);

    /** As {@link Admin#rollBack}, and returns once the job serves. */
    void rollBack(String name, Collection<Duty> dropped);

    /** As {@link Admin#undoRollBack}, and returns once the job serves. */
    default void undoRollBack(String name, Collection<Duty> dropped) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks undoRollBack");
    }

    /** See {@link Admin#setPaused}. */
    void pause(String name);

    void resume(String name);

    /** Ends the job's processes, and deletes its tables and all else that it has stored. That cannot be undone. */
    void remove(String name);
}
