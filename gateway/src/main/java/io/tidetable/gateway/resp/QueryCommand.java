package io.tidetable.gateway.resp;

import io.tidetable.client.Listing;
import io.tidetable.client.Query;
import io.tidetable.gateway.limits.Listings;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Footprint;
import io.tidetable.gateway.request.Operation;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** TT.QUERY, whose reply is the epoch, the stale flag, each row as its key and its fields, and the cursor. */
record QueryCommand(Connection connection, Listings listings) {
    private static final String USAGE =
            "TT.QUERY TABLE [BY TEST] [WHERE TEST]... [ORDER [-]FIELD] [LIMIT N] [FIELDS COUNT FIELD...] [CURSOR C]";

    Plan query(Command command) {
        Query query = parse(command);
        return new Plan(Footprint.EVERYTHING, Operation.OTHER, () -> {
            RespWriter out = connection.reply();
            return connection
                    .seatForReadsOf(query.table())
                    .thenCompose(SharedSessions.Seat::forAnyEpoch)
                    .thenCompose(open -> listings.page(open.session(), query))
                    .thenApply(page -> write(page, out));
        });
    }

    private static Query parse(Command command) {
        command.expectArguments(1, Integer.MAX_VALUE);
        Query query = Query.of(command.text(0));
        Set<String> given = new HashSet<>();
        for (int at = 1; at < command.count(); ) {
            String option = command.keyword(at++);
            if (at == command.count() || (!given.add(option) && !option.equals("WHERE"))) throw syntaxError(at);
            String value = command.text(at++);
            query = switch (option) {
                case "WHERE" -> query.where(value);
                case "BY" -> query.by(value);
                case "ORDER" -> query.orderBy(value);
                case "LIMIT" -> query.limit(Math.clamp(Listings.number(value, "LIMIT"), 0, Integer.MAX_VALUE));
                case "CURSOR" -> query.after(Listings.number(value, "a cursor"));
                case "FIELDS" -> {
                    long count = Listings.number(value, "the count of FIELDS");
                    if (count > command.count() - at) throw syntaxError(at);
                    int first = at;
                    at += (int) count;
                    yield query.fields(
                            IntStream.range(first, at).mapToObj(command::text).toList());
                }
                default -> throw syntaxError(at - 1);
            };
        }
        return query;
    }

    private static Failure syntaxError(int argument) {
        return Failure.Kind.INVALID.because("syntax error at argument " + argument + ": use " + USAGE);
    }

    private static RespWriter write(Listing page, RespWriter out) {
        out.array(4)
                .integer(page.epoch())
                .integer(page.stale() ? 1 : 0)
                .array(page.rows().size());
        for (Listing.Entry entry : page.rows())
            out.array(2)
                    .bulk(entry.key())
                    .row(
                            entry.row().schema(),
                            entry.row().packed(),
                            0,
                            entry.row().packed().length);
        return out.bulk(Long.toString(page.cursor()));
    }
}
