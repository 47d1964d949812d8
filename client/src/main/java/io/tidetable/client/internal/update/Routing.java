package io.tidetable.client.internal.update;

import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.client.internal.jobs.JobClients;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the job that has a call's tables.
 *
 * @param client that of the session's own job
 */
public record Routing(Tidetable client, JobClients jobs) {
    /** Whether this job has been removed or has given up one of the tables, so that another job may have them by now. */
    boolean hasLost(List<String> tables) {
        return jobs.directory().wasRemoved(client.jobId().number()) || !hasAll(tables);
    }

    boolean hasAll(List<String> tables) {
        for (String table : tables) if (!client.hasTable(table)) return false;
        return true;
    }

    /** Whether the directory, as last seen, gives the table to another job. */
    boolean isNamedJobs(String table) {
        return !client.hasTable(table)
                && jobs.directory()
                        .find(job -> job.names().tables().contains(table))
                        .isPresent();
    }

    /** Jobs share no epoch, so no read can span two of them. */
    CompletableFuture<Tidetable> jobOf(List<String> tables) {
        String first = tables.get(0);
        CompletableFuture<Tidetable> found = client.jobOfAsync(first);
        for (String table : tables.subList(1, tables.size()))
            found = found.thenCombine(client.jobOfAsync(table), (job, other) -> {
                if (job.jobId().equals(other.jobId())) return job;
                throw RefusedException.invalid(
                        "table '%s' belongs to job '%s', and table '%s' to job '%s'. Jobs share no epoch, so read each by itself"
                                .formatted(
                                        first,
                                        job.jobId().name(),
                                        table,
                                        other.jobId().name()));
            });
        return found;
    }
}
