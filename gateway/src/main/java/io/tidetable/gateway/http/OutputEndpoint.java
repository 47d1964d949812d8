package io.tidetable.gateway.http;

import io.tidetable.client.Listing;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Row;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.OutputJson;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.limits.HeavyWork;
import io.tidetable.gateway.push.ServerEvent;
import io.tidetable.gateway.request.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/outputs/NAME}: a page of an output's records, or a stream of pages. */
final class OutputEndpoint {
    static final Pattern PATH = Pattern.compile("/v1/outputs/([^/]+)");

    private static final int DEFAULT_RECORDS = 1000;
    private static final int MAX_RECORDS = 10_000;
    private static final int MAX_WAIT_SECONDS = 30;

    private OutputEndpoint() {}

    static Route route(String output, Query query) {
        Optional<String> from = query.get("from");
        Optional<String> cursor = query.get("cursor");
        if (from.isPresent() && cursor.isPresent())
            throw Failure.Kind.INVALID.because("an output takes ?from=oldest|now|EPOCH or ?cursor=C, but not both");
        long limit = query.number("limit", DEFAULT_RECORDS);
        long wait = query.number("wait", 0);
        if (limit < 1 || limit > MAX_RECORDS) throw Failure.Kind.INVALID.because("limit is 1 to " + MAX_RECORDS);
        if (wait > MAX_WAIT_SECONDS)
            throw Failure.Kind.INVALID.because("wait is at most " + MAX_WAIT_SECONDS + " seconds");
        return new Route.ReadOutput(
                output, from.orElse("oldest"), cursor.map(OutputCursor::parse), (int) limit, Duration.ofSeconds(wait));
    }

    static CompletableFuture<Response> read(Tidetable client, Exchange request, Route.ReadOutput read, HeavyWork work) {
        Session session = request.openSession(client);
        request.writes().showAllTo(session, client.jobId());
        if (request.wantsEvents()) request.onClose(work.watchers().admitOutput());
        return request.lastEventId()
                .map(OutputCursor::parse)
                .or(read::cursor)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> start(client, read.from(), session))
                .thenCompose(cursor -> request.wantsEvents()
                        ? Response.ofEvents(new PushedPages(session, read, cursor, work)::next)
                        : page(session, read, cursor, read.limit(), read.longestWait())
                                .thenCompose(page -> work.format(
                                        rowsOf(page), () -> Response.json(200, out -> OutputJson.page(out, page)))));
    }

    private static List<@Nullable Row> rowsOf(OutputPage page) {
        List<@Nullable Row> rows = new ArrayList<>();
        page.records().forEach(record -> rows.add(record.fields()));
        return rows;
    }

    /** An event for each page, with its cursor as the id. An empty page comes only at the start, or after a wait without records. */
    private static final class PushedPages {
        private static final Duration WAIT = Duration.ofSeconds(5);

        private final Session session;
        private final Route.ReadOutput read;
        private final HeavyWork work;
        private OutputCursor cursor;
        private Duration wait = Duration.ZERO;

        PushedPages(Session session, Route.ReadOutput read, OutputCursor cursor, HeavyWork work) {
            this.session = session;
            this.read = read;
            this.cursor = cursor;
            this.work = work;
        }

        CompletableFuture<ServerEvent> next() {
            return page(session, read, cursor, read.limit(), wait).thenCompose(page -> {
                cursor = page.next();
                wait = WAIT;
                return work.format(
                        rowsOf(page), () -> ServerEvent.of(page.next().toString(), out -> OutputJson.page(out, page)));
            });
        }
    }

    /** The caller's session only follows the sync that finds "now". Otherwise its next read in each other job would sync too. */
    private static CompletableFuture<OutputCursor> start(Tidetable client, String from, Session session) {
        return OutputCursor.from(from, client.session().withTimeout(GatewayLimits.DEADLINE))
                .thenApply(cursor -> {
                    if (from.equals("now")) session.advanceTo(cursor.fromEpoch() - 1);
                    return cursor;
                });
    }

    /** A page that is too large for a reply is read again with a lower limit, since its cursor must follow its last record. */
    private static CompletableFuture<OutputPage> page(
            Session session, Route.ReadOutput read, OutputCursor cursor, int limit, Duration wait) {
        return session.readOutputAsync(read.output(), cursor, limit, wait).thenCompose(page -> {
            int fitting = fitting(page.records());
            return fitting == page.records().size()
                    ? CompletableFuture.completedFuture(page)
                    : page(session, read, cursor, fitting, wait);
        });
    }

    /** How many of the first records fit into a page of a listing's size. An empty page takes any one. */
    private static int fitting(List<OutputRecord> records) {
        long bytes = 0;
        for (int i = 0; i < records.size(); i++) {
            bytes += records.get(i).fields().sizeBytes();
            if (bytes > Listing.PAGE_BYTES && i > 0) return i;
        }
        return records.size();
    }
}
