package io.tidetable.wire.jobs;

import java.util.List;

/**
 * One job at a glance.
 *
 * @param state starting, running, paused, or down while the job has no controller
 * @param stale whether reads of the job's tables are marked stale, or cannot be served
 */
public record JobStatus(String name, int version, String state, long epoch, boolean stale, List<String> tables) {
    public static final String STARTING = "starting";
    public static final String RUNNING = "running";
    public static final String PAUSED = "paused";
    public static final String DOWN = "down";

    /** What the directory says of a job that has not answered. */
    public static JobStatus unheard(NamedJob job) {
        JobNames names = job.names();
        return new JobStatus(
                job.name(),
                names.version() - (names.deployed() ? 0 : 1),
                job.isStarting() ? STARTING : DOWN,
                0,
                true,
                names.tables());
    }

    public JobStatus named(String other) {
        return new JobStatus(other, version, state, epoch, stale, tables);
    }

    public boolean hasController() {
        return state.equals(RUNNING) || state.equals(PAUSED);
    }
}
