package io.tidetable.client;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A question about a table's rows, which their owners answer at one epoch. Immutable, and checked against the schema when sent.
 *
 * <pre>
 * Query.of("videos").where("abuse_score>150").orderBy("-views").limit(100).fields("views")
 * </pre>
 *
 * @param order a field's name, with a minus before it for descending order
 * @param chosenFields empty for all of them
 * @param synced whether an ordered answer must show everything acknowledged so far, as an unordered one always does
 * @param byIndex whether an index must answer the first of the tests
 */
public record Query(
        String table,
        List<Where> where,
        byte[] keyPrefix,
        Optional<String> order,
        int limit,
        Optional<List<String>> chosenFields,
        long cursor,
        boolean synced,
        boolean byIndex) {
    public static final int DEFAULT_LIMIT = 100;

    public Query(
            String table,
            List<Where> where,
            byte[] keyPrefix,
            Optional<String> order,
            int limit,
            Optional<List<String>> chosenFields,
            long cursor,
            boolean synced) {
        this(table, where, keyPrefix, order, limit, chosenFields, cursor, synced, false);
    }

    public static Query of(String table) {
        return new Query(
                table,
                List.of(),
                new byte[0],
                Optional.empty(),
                DEFAULT_LIMIT,
                Optional.empty(),
                Listing.NO_CURSOR,
                false,
                false);
    }

    /** Adds a test that rows must pass, in the form of {@link Where#parse}. */
    public Query where(String test) {
        return where(List.of(Where.parse(test)));
    }

    public Query where(List<Where> tests) {
        return new Query(
                table,
                Stream.concat(where.stream(), tests.stream()).toList(),
                keyPrefix,
                order,
                limit,
                chosenFields,
                cursor,
                synced,
                byIndex);
    }

    /**
     * As {@link #where(String)}, for a test such as {@code "email:ann@example.com"} that the field's index must answer. The query then has one
     * page, and is one of the session's reads, as a query with an order is. It is refused if the index cannot answer it.
     */
    public Query by(String test) {
        List<Where> tests =
                Stream.concat(Stream.of(Where.parse(test)), where.stream()).toList();
        return new Query(table, tests, keyPrefix, order, limit, chosenFields, cursor, synced, true);
    }

    public Query keyPrefix(byte[] prefix) {
        return new Query(table, where, prefix.clone(), order, limit, chosenFields, cursor, synced, byIndex);
    }

    /** Asks for one page, with the whole table's first rows by {@code "field"} or {@code "-field"}. Ties go by ascending key. */
    public Query orderBy(String field) {
        return new Query(table, where, keyPrefix, Optional.of(field), limit, chosenFields, cursor, synced, byIndex);
    }

    /** @param rows in a page: 1 to {@link Listing#MOST_ROWS} */
    public Query limit(int rows) {
        return new Query(table, where, keyPrefix, order, rows, chosenFields, cursor, synced, byIndex);
    }

    public Query fields(String... names) {
        return fields(List.of(names));
    }

    /** The rows get only these chosenFields, in the table's order. */
    public Query fields(List<String> names) {
        return new Query(
                table, where, keyPrefix, order, limit, Optional.of(List.copyOf(names)), cursor, synced, byIndex);
    }

    /** Asks for the page that follows the one with this {@link Listing#cursor}. */
    public Query after(long lastCursor) {
        return new Query(table, where, keyPrefix, order, limit, chosenFields, lastCursor, synced, byIndex);
    }

    /** Makes it {@link #synced}. It then waits for an epoch if the table has updates that have yet to commit. */
    public Query sync() {
        return new Query(table, where, keyPrefix, order, limit, chosenFields, cursor, true, byIndex);
    }
}
