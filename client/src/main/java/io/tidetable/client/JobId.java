package io.tidetable.client;

import io.tidetable.wire.jobs.JobDirectory;

/**
 * One job of a cluster.
 *
 * @param number tells it from a removed job of the same name
 */
public record JobId(long number, String name) {
    public static final JobId MAIN = new JobId(JobDirectory.MAIN_NUMBER, JobDirectory.MAIN);

    public boolean isMain() {
        return number == JobDirectory.MAIN_NUMBER;
    }
}
