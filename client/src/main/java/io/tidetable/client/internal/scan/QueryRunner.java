package io.tidetable.client.internal.scan;

import io.tidetable.client.Listing;
import io.tidetable.client.Query;
import io.tidetable.client.RefusedException;
import io.tidetable.client.internal.derived.DerivedReads;
import io.tidetable.client.internal.derived.IndexLookup;
import io.tidetable.client.internal.read.AcknowledgedEpoch;
import io.tidetable.client.internal.read.NewestEpoch;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.kind.TableKind;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Checks a query and chooses its epoch. {@link TopQuery} answers one with an order, {@link IndexLookup} one that an index can, and {@link Lister} any other. */
public final class QueryRunner {
    private QueryRunner() {}

    /**
     * @param keep a further filter of an unordered query's rows, which runs in the client
     * @param leastEpoch what the caller's session needs
     */
    public static Listing answer(
            QueryCalls calls, DerivedReads derived, Query query, Predicate<Listing.Entry> keep, long leastEpoch) {
        if (query.limit() < 1 || query.limit() > Listing.MOST_ROWS)
            throw RefusedException.invalid("a page has 1 to " + Listing.MOST_ROWS + " rows, not " + query.limit());
        if (query.order().isPresent() && query.cursor() != Listing.NO_CURSOR)
            throw RefusedException.invalid("a query with an order has one page, so it takes no cursor");
        while (true) {
            Reply.ClusterMap before = calls.topology().map();
            try {
                Listing page = byKnownSchema(calls, derived, query, keep, leastEpoch);
                // The epoch was chosen for the tables of those numbers, and a name may have gone to a new table since.
                if (numbersOf(query, before)
                        .equals(numbersOf(query, calls.topology().map()))) return page;
            } catch (RefusedException e) {
                if (!e.restsOnCatalog()) throw e;
                // A deploy may have added the table, the field or the choice, and the account may have gained a right.
                calls.fetchMap(0);
                Reply.ClusterMap now = calls.topology().map();
                if (now.catalog().version() == before.catalog().version()
                        && now.withheld().equals(before.withheld())) throw e;
            }
        }
    }

    /** Those of the table and its indexes. An index that was dropped and has come back is a new one, which may be half filled. */
    private static List<Integer> numbersOf(Query query, Reply.ClusterMap map) {
        Catalog catalog = map.catalog();
        Stream<String> indexes = catalog.derivations().indexed().getOrDefault(query.table(), List.of()).stream()
                .map(field -> new TableKind.Index(query.table(), field).name());
        return Stream.concat(Stream.of(query.table()), indexes)
                .map(catalog::tableIndex)
                .toList();
    }

    private static Listing byKnownSchema(
            QueryCalls calls, DerivedReads derived, Query query, Predicate<Listing.Entry> keep, long leastEpoch) {
        LongSupplier acknowledged = () -> Math.max(leastEpoch, acknowledgedEpoch(calls, query.table()));
        for (IndexLookup lookup : lookUp(calls, derived, query)) {
            try {
                return lookup.answer(keep, query.byIndex() && !query.synced() ? leastEpoch : acknowledged.getAsLong());
            } catch (IndexLookup.Unanswered e) {
                if (query.byIndex()) throw e.refusal();
            }
        }
        if (query.order().isEmpty()) return Lister.page(calls, query, keep, acknowledged);
        return TopQuery.answer(calls, query, query.synced() ? acknowledged.getAsLong() : leastEpoch);
    }

    private static List<IndexLookup> lookUp(QueryCalls calls, DerivedReads derived, Query query) {
        Supplier<List<IndexLookup>> find = () -> {
            ResolvedQuery resolved = ResolvedQuery.of(query, calls.topology());
            return IndexLookup.of(derived, query, resolved.selection().where(), resolved.shown());
        };
        List<IndexLookup> known = find.get();
        if (!known.isEmpty() || !query.byIndex()) return known;
        // A deploy may have added the index.
        calls.fetchMap(0);
        List<IndexLookup> found = find.get();
        if (!found.isEmpty()) return found;
        throw RefusedException.invalid(
                "by takes FIELD:VALUE, with a value that is neither empty nor 0, and goes with no order or cursor. The indexed fields of '%s' are %s"
                        .formatted(
                                query.table(),
                                calls.topology()
                                        .map()
                                        .catalog()
                                        .derivations()
                                        .indexed()
                                        .getOrDefault(query.table(), List.of())));
    }

    /** An epoch that shows all that has been acknowledged for the table. The newest will do, unless updates of the table wait. */
    private static long acknowledgedEpoch(QueryCalls calls, String table) {
        return calls.await(() -> NewestEpoch.pollIfSettled(
                        calls.dispatcher(), calls.topology().table(table).number())
                .exceptionallyCompose(unsettled -> AcknowledgedEpoch.find(calls.dispatcher(), calls.timeLeft())));
    }
}
