package io.tidetable.gateway.http;

import io.tidetable.client.ReadSet;
import io.tidetable.client.Row;
import io.tidetable.client.Selection;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Watch;
import io.tidetable.client.json.WatchJson;
import io.tidetable.gateway.limits.HeavyWork;
import io.tidetable.gateway.push.ServerEvent;
import io.tidetable.gateway.request.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/watch}: rows, and then their changes. Each event's id is the session's token. */
final class WatchEndpoint {
    static final String PATH = "/v1/watch";

    private WatchEndpoint() {}

    static Route route(Query query) {
        List<String> names = query.all("key");
        List<String> fields = query.fields().orElse(null);
        if (names.isEmpty()) throw Failure.Kind.INVALID.because("a watch needs ?key=TABLE:KEY, which may be repeated");
        var reads = new ReadSet();
        for (String name : names) {
            String[] parts = name.split(":", 2);
            if (parts.length < 2) throw Failure.Kind.INVALID.because("a row is named TABLE:KEY, and this has no colon");
            reads.add(new Selection(parts[0], fields), parts[1]);
        }
        return new Route.WatchRows(reads);
    }

    static CompletableFuture<Response> watch(Tidetable client, Exchange request, ReadSet reads, HeavyWork work) {
        Session asCaller = request.openSessionForReads(client);
        request.lastEventId().ifPresent(asCaller::merge);
        request.writes().showTo(asCaller, reads);
        // Only the start must show the account's updates. Later reads would lag by waiting for each new one.
        Session session = request.newSession(client);
        Watch watch = session.watch(reads);
        request.onClose(watch::close);
        request.onClose(work.watchers().admit(client, reads));
        return asCaller.readAsync(reads).thenCompose(_ -> {
            session.merge(asCaller.token());
            return Response.ofEvents(() -> watch.nextAsync().thenCompose(event -> format(event, session, work)));
        });
    }

    private static CompletableFuture<ServerEvent> format(Watch.Event event, Session session, HeavyWork work) {
        List<@Nullable Row> rows = new ArrayList<>();
        event.changes().forEach(change -> rows.add(change.row()));
        return work.format(rows, () -> ServerEvent.of(session.token(), out -> WatchJson.event(out, event)));
    }
}
