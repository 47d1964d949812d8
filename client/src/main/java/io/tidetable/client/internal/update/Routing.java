package io.tidetable.client.internal.update;

import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Takes a session's call to the job that has its tables, when that is not the session's own job.
 *
 * @param client that of the session's own job
 */
public record Routing(Tidetable client) {
    /** The call is made again if its job turns out to have been removed, since another job may have the tables by now. */
    <T> CompletableFuture<T> inJobOf(List<String> tables, Function<Tidetable, CompletableFuture<T>> call) {
        return jobOf(tables)
                .thenCompose(job -> call.apply(job)
                        .exceptionallyCompose(failure -> Futures.cause(failure) instanceof RefusedException
                                        && client.map()
                                                .jobs()
                                                .wasRemoved(job.jobId().number())
                                ? jobOf(tables).thenCompose(call)
                                : CompletableFuture.failedFuture(failure)));
    }

    /** Whether the directory, as last seen, gives the table to another job. */
    boolean isNamedJobs(String table) {
        return !client.hasTable(table)
                && client.map()
                        .jobs()
                        .find(job -> job.names().tables().contains(table))
                        .isPresent();
    }

    /** Jobs share no epoch, so no read can span two of them. */
    private CompletableFuture<Tidetable> jobOf(List<String> tables) {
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
