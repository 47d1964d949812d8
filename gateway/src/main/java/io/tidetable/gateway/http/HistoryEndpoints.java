package io.tidetable.gateway.http;

import io.tidetable.client.History;
import io.tidetable.client.ReadResult;
import io.tidetable.client.ReadSet;
import io.tidetable.client.RowKey;
import io.tidetable.client.Selection;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.HistoryJson;
import io.tidetable.gateway.request.Failure;
import java.util.concurrent.CompletableFuture;

/** A row's history, and the row as of a past time. */
final class HistoryEndpoints {
    private HistoryEndpoints() {}

    static CompletableFuture<Response> list(
            Tidetable client, Exchange request, Route.GetHistory get, DataEndpoints data) {
        String table = get.row().table();
        if (client.map().catalog().derivations().history(table).isPresent()) return history(client, request, get, data);
        // The port may not have heard of the deploy that added one.
        return client.refresh()
                .exceptionally(_ -> null)
                .thenCompose(_ ->
                        client.map().catalog().derivations().history(table).isPresent()
                                ? history(client, request, get, data)
                                : data.getIfAny(
                                        client,
                                        request,
                                        new ReadSet().add(get.fields(), get.wholeKey()),
                                        "table '" + table + "' has no history, nor a row whose key ends in /history"));
    }

    private static CompletableFuture<Response> history(
            Tidetable client, Exchange request, Route.GetHistory get, DataEndpoints data) {
        if (get.fields().fields() != null)
            throw Failure.Kind.INVALID.because("a history takes no fields. In a key, write /history as %2Fhistory");
        Session session = open(client, request, get.row());
        return data.work().listings().run(get.row().table(), () -> {
            History history = session.history(get.row());
            return Response.json(200, out -> HistoryJson.history(out, history))
                    .at(client, get.row().table(), history.epoch());
        });
    }

    static CompletableFuture<Response> asOf(
            Tidetable client, Exchange request, Route.GetPastRow get, DataEndpoints data) {
        Session session = open(client, request, get.row());
        return data.work().listings().run(get.row().table(), () -> {
            ReadResult then = session.getAsOf(get.row(), get.timeMillis(), get.fields());
            return Response.json(then.row() == null ? 404 : 200, out -> {
                        out.name("epoch").number(then.epoch());
                        out.name("stale").raw(Boolean.toString(then.stale()));
                        out.name("row").row(then.row());
                    })
                    .at(client, get.row().table(), then.epoch());
        });
    }

    private static Session open(Tidetable client, Exchange request, RowKey row) {
        Session session = request.openSessionForReads(client);
        request.writes().showTo(session, new ReadSet().add(Selection.all(row.table()), row.key()));
        return session;
    }
}
