package io.tidetable.gateway.http;

import io.tidetable.client.Operator;
import io.tidetable.client.Tidetable;
import io.tidetable.gateway.limits.ReadLoad;
import io.tidetable.gateway.pipeline.Clients;
import io.tidetable.gateway.request.Stages;
import java.util.concurrent.CompletableFuture;

/** Hands each request to the code for its route. */
record Endpoints(Clients clients, DataEndpoints data, StatusEndpoints status) {
    CompletableFuture<Response> serve(Exchange request) {
        return switch (request.route()) {
            case Route.GetRow get -> Stages.then(client(request), client -> data.get(client, request, get.row()));
            case Route.GetHistory get ->
                client(request).thenCompose(client -> HistoryEndpoints.list(client, request, get, data));
            case Route.GetPastRow get ->
                client(request).thenCompose(client -> HistoryEndpoints.asOf(client, request, get, data));
            case Route.ReadRows _ -> client(request).thenCompose(client -> data.read(client, request));
            case Route.ListRows list -> client(request).thenCompose(client -> data.list(client, request, list));
            case Route.WatchRows watch ->
                client(request).thenCompose(client -> WatchEndpoint.watch(client, request, watch.rows(), data.work()));
            case Route.ReadOutput read ->
                client(request).thenCompose(client -> OutputEndpoint.read(client, request, read, data.work()));
            case Route.UpdateRow update ->
                client(request).thenCompose(client -> data.update(client, request, update.row()));
            case Route.SendEvents events -> {
                CompletableFuture<Tidetable> connected = client(request);
                PostOrder.Turn turn = request.postOrder().next();
                yield connected
                        .thenCompose(client -> data.send(client, request, events, turn))
                        .whenComplete((_, _) -> turn.end());
            }
            case Route.Erase _ -> client(request).thenCompose(client -> ErasureEndpoints.begin(client, request));
            case Route.GetErasure get ->
                client(request).thenCompose(client -> ErasureEndpoints.progress(client, get.number()));
            case Route.ResumeErasure resume ->
                client(request).thenCompose(client -> ErasureEndpoints.resume(client, request, resume.number()));
            case Route.SpareTable spare ->
                client(request).thenCompose(client -> ErasureEndpoints.spare(client, spare.erasure(), spare.table()));
            case Route.Fixed.STATUS -> status.status(operator(request), request.job());
            case Route.Fixed.TABLES -> client(request).thenCompose(status::tables);
            case Route.Fixed.METRICS ->
                status.metrics(operator(request), request.login().account());
            case Route.Fixed.HEALTH -> CompletableFuture.completedFuture(status.health());
            case Route.Fixed.READINESS -> CompletableFuture.completedFuture(status.readiness());
            case Route.Page page -> status.page(page);
        };
    }

    /** The tables of a read of several rows are not known until its body has been parsed. */
    boolean mayReadWideRows(Exchange request) {
        return request.route() instanceof Route.GetRow get
                ? new ReadLoad(clients.ifConnected(request.login(), request.loop()), get.row()).mayBeWide()
                : request.route() instanceof Route.ReadRows;
    }

    /** P6: has a post that waits its turn count as lag until it has {@code ended}. A malformed one does not count. */
    CompletableFuture<Void> announce(
            Exchange request, Route.SendEvents events, byte[] lines, CompletableFuture<Void> ended) {
        return client(request).thenCompose(client -> data.announce(client, request, events, lines, ended));
    }

    private Operator operator(Exchange request) {
        return clients.operator(request.login(), request.loop());
    }

    /** The client of the job that the request is for. */
    private CompletableFuture<Tidetable> client(Exchange request) {
        return Stages.then(clients.of(request.login(), request.loop()), main -> JobChoice.of(request, main));
    }
}
