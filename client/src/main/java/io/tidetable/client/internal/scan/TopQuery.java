package io.tidetable.client.internal.scan;

import io.tidetable.client.Futures;
import io.tidetable.client.Listing;
import io.tidetable.client.Query;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.TopRows;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Asks each owner for its first rows at its newest epoch, asks those again that were behind the others, and merges the answers. */
final class TopQuery {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(20);

    private final QueryCalls calls;
    private final Topology topology;
    private final ResolvedQuery query;
    private final TopRows.Order order;
    private final int limit;

    private TopQuery(QueryCalls calls, Query asked) {
        this.calls = calls;
        topology = calls.topology();
        query = ResolvedQuery.of(asked, topology);
        String field = asked.order().orElseThrow();
        boolean descending = field.startsWith("-");
        order = new TopRows.Order(query.shown().whole().field(field.substring(descending ? 1 : 0)), descending);
        limit = asked.limit();
    }

    /** Starts again on a new map if a partition moves, a node is lost or a job is deployed. */
    static Listing answer(QueryCalls calls, Query query, long leastEpoch) {

        for (int failures = 0; ; failures++) {
            try {
                return new TopQuery(calls, query).ask(leastEpoch);
            } catch (RefusedException e) {
                boolean passes = PartStream.lacksRows(e) || e.reason() == Refusal.UNAVAILABLE;
                if (!passes || calls.deadline().get().hasPassed()) throw e;
            }
            LockSupport.parkNanos(
                    Math.min(failures * RETRY_PAUSE.toNanos(), calls.timeLeft().toNanos()));
            calls.fetchMap(0);
        }
    }

    private Listing ask(long leastEpoch) {
        Map<String, List<Integer>> owners = topology.byOwner(partition -> true);
        Map<String, Reply.Top> answers = ask(owners, new Request.Query.Recent(leastEpoch, false));
        long epoch = answers.values().stream().mapToLong(Reply.Top::epoch).max().orElseThrow();
        answers.forEach((owner, answer) -> {
            if (answer.epoch() == epoch) owners.remove(owner);
        });
        answers.putAll(ask(owners, new Request.Query.Recent(epoch, true)));
        return merge(answers.values(), epoch);
    }

    private Map<String, Reply.Top> ask(Map<String, List<Integer>> owners, Request.Query.Recent at) {
        Map<String, CompletableFuture<Reply.Top>> asked = new HashMap<>();
        owners.forEach((owner, partitions) -> asked.put(
                owner,
                calls.ask(
                        owner,
                        Reply.Top.class,
                        limit,
                        id -> new Request.Query(
                                id, at, query.selection(), partitions, new Request.Query.ByField(order), limit))));
        // One refusal ends the wait for all.
        for (CompletableFuture<Reply.Top> call : asked.values()) {
            var unused = call.whenComplete((answer, failure) -> {
                if (failure != null) asked.values().forEach(other -> other.completeExceptionally(failure));
            });
        }
        Map<String, Reply.Top> answers = new HashMap<>();
        asked.forEach((owner, answer) -> answers.put(owner, Futures.await(answer)));
        return answers;
    }

    private Listing merge(Collection<Reply.Top> answers, long epoch) {
        if (answers.stream()
                .anyMatch(answer ->
                        answer.catalogVersion() > topology.map().catalog().version()))
            throw new RefusedException(Refusal.UNAVAILABLE, "a job was deployed during the query");
        TopRows top = new TopRows(order, limit);
        answers.forEach(answer -> answer.rows().forEach(top::add));
        List<Listing.Entry> rows = top.entries().stream()
                .map(entry -> new Listing.Entry(entry.key(), new Row(query.shown(), entry.row())))
                .toList();
        if (top.isTooLarge()
                || rows.stream().mapToLong(entry -> entry.row().sizeBytes()).sum() > Listing.PAGE_BYTES)
            throw RefusedException.invalid("the first %d rows take more than %d MiB: ask for fewer rows or fewer fields"
                    .formatted(limit, Listing.PAGE_BYTES >> 20));
        return new Listing(epoch, rows, Listing.NO_CURSOR, answers.stream().anyMatch(Reply.Top::stale));
    }
}
