package io.tidetable.gateway.http;

import io.tidetable.client.Tidetable;
import io.tidetable.gateway.request.Failure;
import java.util.concurrent.CompletableFuture;

/** Finds the job that a request is for: by its {@code job=}, or else by the table, output or source that it names. */
final class JobChoice {
    private JobChoice() {}

    static CompletableFuture<Tidetable> of(Exchange request, Tidetable main) {
        Route route = request.route();
        String table = route.subject().orElse(null);
        if (request.job().isEmpty() && table != null && main.equals(main.connectedJobOf(table)))
            return CompletableFuture.completedFuture(main);
        // The answer to a read or write carries a session even if no job is found.
        if (table != null || route instanceof Route.SendEvents) request.openSession(main);
        if (request.job().isPresent())
            return main.jobAsync(request.job().get())
                    .thenCompose(
                            named -> table == null ? CompletableFuture.completedFuture(named) : having(named, table));
        if (route instanceof Route.SendEvents events) return main.jobOfSourceAsync(events.source());
        return table == null ? CompletableFuture.completedFuture(main) : main.jobOfAsync(table);
    }

    private static CompletableFuture<Tidetable> having(Tidetable named, String table) {
        return named.jobOfAsync(table).thenApply(owner -> {
            if (owner.jobId().equals(named.jobId())) return named;
            throw Failure.Kind.INVALID.because(
                    "'" + table + "' belongs to job '" + owner.jobId().name() + "'");
        });
    }
}
