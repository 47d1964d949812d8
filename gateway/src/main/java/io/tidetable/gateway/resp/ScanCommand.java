package io.tidetable.gateway.resp;

import io.tidetable.client.Listing;
import io.tidetable.client.Query;
import io.tidetable.client.RowKey;
import io.tidetable.client.Where;
import io.tidetable.gateway.limits.Listings;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Footprint;
import io.tidetable.gateway.request.Operation;
import io.tidetable.wire.Condition;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** SCAN, over one table at one epoch. */
record ScanCommand(Connection connection, Listings listings) {
    private static final String USAGE = "SCAN CURSOR MATCH TABLE:PREFIX* [COUNT N] [TYPE hash] [WHERE FIELD VALUE]";
    private static final Map<String, Integer> VALUES_OF_OPTION = Map.of("MATCH", 1, "COUNT", 1, "TYPE", 1, "WHERE", 2);

    Plan scan(Command command) {
        Map<String, Integer> options = options(command);
        Integer match = options.get("MATCH");
        if (match == null) throw Failure.Kind.INVALID.because("a scan covers one table: use " + USAGE);
        RowKey pattern = command.row(match);
        byte[] prefix = prefix(pattern.key());
        long cursor = Listings.number(command.text(0), "a cursor");
        Integer count = options.get("COUNT");
        // To Redis clients the count is a hint, and they may give any.
        long limit = count == null
                ? Query.DEFAULT_LIMIT
                : Math.min(Listing.MOST_ROWS, Listings.number(command.text(count), "COUNT"));
        Integer type = options.get("TYPE");
        if (type != null && !command.keyword(type).equals("HASH"))
            throw Failure.Kind.INVALID.because("every row is a hash");
        Integer where = options.get("WHERE");
        Query query = Query.of(pattern.table())
                .keyPrefix(prefix)
                .where(
                        where == null
                                ? List.of()
                                : List.of(new Where(
                                        command.text(where), Condition.Comparison.EQUAL, command.text(where + 1))))
                .fields()
                .limit((int) limit)
                .after(cursor);
        return new Plan(Footprint.EVERYTHING, Operation.OTHER, () -> {
            RespWriter out = connection.reply();
            // Later pages keep the first one's epoch, however old that gets.
            boolean takesStale = cursor != Listing.NO_CURSOR;
            return connection
                    .seatForReadsOf(query.table())
                    .thenCompose(SharedSessions.Seat::forAnyEpoch)
                    .thenCompose(open -> listings.page(open.session(), query))
                    .thenApply(page -> {
                        if (page.stale() && !takesStale)
                            throw Failure.Kind.STALE.because("epoch " + page.epoch()
                                    + " may be more than two intervals old; try again, or take it with TT.QUERY");
                        return write(page, pattern.table(), out);
                    });
        });
    }

    /** For each option, the place of its first value. */
    private static Map<String, Integer> options(Command command) {
        command.expectArguments(1, Integer.MAX_VALUE);
        Map<String, Integer> options = new HashMap<>();
        for (int at = 1; at < command.count(); ) {
            String name = command.keyword(at++);
            Integer values = VALUES_OF_OPTION.get(name);
            if (values == null || at + values > command.count() || options.put(name, at) != null)
                throw Failure.Kind.INVALID.because("syntax error at argument " + at + ": use " + USAGE);
            at += values;
        }
        return options;
    }

    private static byte[] prefix(byte[] pattern) {
        if (!new String(pattern, StandardCharsets.ISO_8859_1).matches("[^*?\\[\\\\]*\\*"))
            throw Failure.Kind.INVALID.because(
                    "a pattern is a table, a colon, the start of a key and one * at its end");
        return Arrays.copyOf(pattern, pattern.length - 1);
    }

    private static RespWriter write(Listing page, String table, RespWriter out) {
        out.array(2).bulk(Long.toString(page.cursor())).array(page.rows().size());
        for (Listing.Entry entry : page.rows()) {
            var name = new ByteArrayOutputStream();
            name.writeBytes((table + ":").getBytes(StandardCharsets.UTF_8));
            name.writeBytes(entry.key());
            out.bulk(name.toByteArray());
        }
        return out;
    }
}
