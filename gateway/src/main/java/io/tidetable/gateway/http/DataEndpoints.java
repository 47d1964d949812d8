package io.tidetable.gateway.http;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Listing;
import io.tidetable.client.OverlapException;
import io.tidetable.client.ReadSet;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.RowSet;
import io.tidetable.client.Selection;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.UnmetConditionException;
import io.tidetable.client.json.JsonText;
import io.tidetable.client.json.UpdateJson;
import io.tidetable.gateway.limits.HeavyWork;
import io.tidetable.gateway.limits.ReadLoad;
import io.tidetable.gateway.pipeline.Clients;
import io.tidetable.gateway.request.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Reads, updates and events. */
record DataEndpoints(HeavyWork work, PostedBatches posted, NodeView node) {
    CompletableFuture<Response> get(Tidetable client, Exchange request, ReadSet row) {
        return read(client, request, row, found -> showOne(found.found(0) ? 200 : 404, found));
    }

    /** As {@link #get}, and says that too if the row is missing. */
    CompletableFuture<Response> getIfAny(Tidetable client, Exchange request, ReadSet row, String ifMissing) {
        return read(
                client,
                request,
                row,
                found -> Response.json(found.found(0) ? 200 : 404, out -> {
                    atEpoch(out, found).name("row").row(found, 0);
                    if (!found.found(0))
                        out.name("error")
                                .string(Failure.Kind.NOT_FOUND.code())
                                .name("message")
                                .string(ifMissing);
                }));
    }

    private static Response showOne(int status, RowSet found) {
        return Response.json(status, out -> atEpoch(out, found).name("row").row(found, 0));
    }

    CompletableFuture<Response> read(Tidetable client, Exchange request) {
        // The answer carries a session even if the body is refused.
        request.openSession(client);
        int counted = request.footprint().weight();
        return work.runIf(request.hasLargeBody(), request::askedRows)
                .thenCompose(reads -> work.counting(
                        reads.selection(0).table(),
                        new ReadLoad(client, reads).weight() - counted,
                        () -> read(client, request, reads, DataEndpoints::showAll)));
    }

    private CompletableFuture<Response> read(
            Tidetable client, Exchange request, ReadSet reads, Function<RowSet, Response> show) {
        Session session = request.openSessionForReads(client);
        request.writes().showTo(session, reads);
        return read(
                session,
                reads,
                rows -> show.apply(rows).at(client, reads.selection(0).table(), rows.epoch()));
    }

    private CompletableFuture<Response> read(Session session, ReadSet reads, Function<RowSet, Response> show) {
        return work.holding(held ->
                session.readAsync(reads, held).thenCompose(rows -> work.format(held, () -> show.apply(rows))));
    }

    private static Response showAll(RowSet rows) {
        return Response.json(200, out -> {
            atEpoch(out, rows).name("rows").raw("[");
            for (int place = 0; place < rows.size(); place++)
                out.raw(place == 0 ? "" : ",").row(rows, place);
            out.raw("]");
        });
    }

    CompletableFuture<Response> list(Tidetable client, Exchange request, Route.ListRows list) {
        Session session = request.openSessionForReads(client);
        request.writes().showAllTo(session, client.jobId());
        return work.listings().page(session, list.query()).thenCompose(page -> {
            List<@Nullable Row> rows = new ArrayList<>();
            page.rows().forEach(entry -> rows.add(entry.row()));
            return work.format(rows, () -> {
                Response response = Response.json(200, out -> write(page, out));
                // Later pages keep the first one's epoch.
                return list.query().cursor() == Listing.NO_CURSOR
                        ? response.at(client, list.query().table(), page.epoch())
                        : response;
            });
        });
    }

    /** The cursor is a string, since JavaScript would round the number. */
    private static void write(Listing page, JsonText out) {
        out.name("epoch")
                .number(page.epoch())
                .name("stale")
                .raw(Boolean.toString(page.stale()))
                .name("rows")
                .raw("[");
        String comma = "";
        for (Listing.Entry entry : page.rows()) {
            out.raw(comma + "{").key(entry.key(), 0, entry.key().length);
            out.name("row").row(entry.row()).raw("}");
            comma = ",";
        }
        out.raw("]").name("cursor");
        if (page.cursor() == Listing.NO_CURSOR) out.raw("null");
        else out.string(Long.toString(page.cursor()));
    }

    CompletableFuture<Response> update(Tidetable client, Exchange request, RowKey key) {
        Session session = request.openSession(client);
        return work.runIf(request.hasLargeBody(), () -> UpdateJson.parse(key, request.takeBody()))
                .thenApply(request::withIdempotencyKey)
                .thenCompose(session::updateAsync)
                .thenApply(saved -> {
                    request.writes().onUpdate(Clients.jobThatAnswered(client, key.table()), key, saved.stamp());
                    return Response.json(200, out -> UpdateJson.describe(saved, out));
                })
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof UnmetConditionException
                        // The verdict stands even if the row cannot be read just now, and is then a plain error.
                        ? read(
                                        session,
                                        new ReadSet().add(Selection.all(key.table()), key.key()),
                                        row -> showOne(412, row))
                                .exceptionallyCompose(_ -> CompletableFuture.failedFuture(failure))
                        : CompletableFuture.failedFuture(failure));
    }

    /** The body goes as one batch, so it commits whole or not at all. */
    CompletableFuture<Response> send(Tidetable client, Exchange request, Route.SendEvents events, PostOrder.Turn turn) {
        Session session = request.openSession(client);
        LongFunction<CompletableFuture<Void>> reached = epoch -> {
            session.advanceTo(epoch);
            request.writes().onEvents(client, epoch);
            return request.whenReadable(client, epoch);
        };
        return work.runIf(request.hasLargeBody(), request::takeBody)
                .thenCompose(lines -> withBatch(
                        client,
                        request,
                        events,
                        lines,
                        batch -> posted.holdUntil(
                                turn.send(client, events.stream(), events.offset(), batch),
                                listing(client, request, events, batch))))
                .thenCompose(committed -> atOffset(reached, 200, committed.epoch(), committed.nextOffset(), _ -> {}))
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof OverlapException overlap
                        ? uncompared(reached, overlap)
                        : CompletableFuture.failedFuture(failure));
    }

    /** The post is packed again in its turn, since a deploy may come in between. */
    CompletableFuture<Void> announce(
            Tidetable client, Exchange request, Route.SendEvents events, byte[] lines, CompletableFuture<Void> ended) {
        return withBatch(
                client,
                request,
                events,
                lines,
                batch -> posted.holdUntil(ended, listing(client, request, events, batch)));
    }

    private <T> CompletableFuture<T> withBatch(
            Tidetable client,
            Exchange request,
            Route.SendEvents events,
            byte[] lines,
            Function<EventBatch, CompletableFuture<T>> use) {
        var post = new PostedEvents(events, lines, packing -> work.runIf(request.hasLargeBody(), packing));
        return followDeploys(client)
                .thenCompose(_ ->
                        Clients.byCurrentSchema(client, () -> post.pack(client).thenCompose(use)));
    }

    private static PostedBatches.Batch listing(
            Tidetable client, Exchange request, Route.SendEvents events, EventBatch batch) {
        return new PostedBatches.Batch(
                client.jobId().number(),
                batch.source().number(),
                events.stream(),
                events.offset(),
                events.offset() + batch.count(),
                request.arrivalNanos());
    }

    /** No answer to a post names the catalog, so a port that does nothing else would never learn of stricter rules. */
    private CompletableFuture<Void> followDeploys(Tidetable client) {
        return node.catalogVersion().getAsInt() > client.map().catalog().version()
                ? client.refresh()
                : CompletableFuture.completedFuture(null);
    }

    /** Its sender may have sent those events before, so the session moves on to an epoch that holds them. */
    private static CompletableFuture<Response> uncompared(
            LongFunction<CompletableFuture<Void>> reached, OverlapException overlap) {
        Failure.Kind kind = Failure.Kind.UNCOMPARED;
        return atOffset(reached, kind.status(), overlap.epoch(), overlap.nextOffset(), out -> {
            out.name("uncompared_from").number(overlap.from());
            out.name("uncompared_to").number(overlap.to());
            out.name("error").string(kind.code());
            out.name("message")
                    .string("offsets " + overlap.from() + " to " + overlap.to()
                            + " are taken, by events that can no longer be"
                            + " compared with these, so nothing of this post was applied now. If you have sent these events"
                            + " before, go on from next_offset. If not, use another stream");
        });
    }

    private static CompletableFuture<Response> atOffset(
            LongFunction<CompletableFuture<Void>> reached,
            int status,
            long epoch,
            long nextOffset,
            Consumer<JsonText> more) {
        return reached.apply(epoch)
                .thenApply(_ -> Response.json(status, out -> {
                    out.name("epoch").number(epoch);
                    out.name("next_offset").number(nextOffset);
                    more.accept(out);
                }));
    }

    private static JsonText atEpoch(JsonText out, RowSet rows) {
        return out.name("epoch")
                .number(rows.epoch())
                .name("stale")
                .raw(Boolean.toString(rows.anyStale(0, rows.size())));
    }
}
