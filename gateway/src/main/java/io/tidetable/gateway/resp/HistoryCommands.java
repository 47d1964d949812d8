package io.tidetable.gateway.resp;

import io.tidetable.client.History;
import io.tidetable.client.ReadResult;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.client.json.HistoryJson;
import io.tidetable.gateway.limits.Listings;
import io.tidetable.gateway.request.Answer;
import io.tidetable.gateway.request.Footprint;
import io.tidetable.gateway.request.Operation;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** TT.HISTORY and TT.ASOF. Both reply with the epoch and the stale flag first, as TT.GET does. */
record HistoryCommands(Connection connection, Listings listings) {

    Plan history(Command command) {
        command.expectArguments(1, 1);
        RowKey row = command.row(0);
        return plan(row, (session, out) -> {
            History history = session.history(row);
            out.array(4)
                    .integer(history.epoch())
                    .integer(history.stale() ? 1 : 0)
                    .integer(history.completeAfterMillis());
            out.array(history.changes().size());
            for (History.Change change : history.changes()) {
                out.array(6)
                        .integer(change.epoch())
                        .integer(change.timeMillis())
                        .bulk(HistoryJson.causeOf(change));
                if (change.account() == null) out.nothing();
                else out.bulk(change.account());
                write(change.existed() ? change.before() : null, out);
                write(change.exists() ? change.after() : null, out);
            }
            return out;
        });
    }

    Plan asOf(Command command) {
        command.expectArguments(2, Integer.MAX_VALUE);
        RowKey row = command.row(0);
        long timeMillis = Listings.number(command.text(1), "the time in TT.ASOF TABLE:KEY EPOCH_MS [FIELD...]");
        List<String> fields =
                IntStream.range(2, command.count()).mapToObj(command::text).toList();
        return plan(row, (session, out) -> {
            ReadResult then = session.getAsOf(row, timeMillis, fields);
            write(then.row(), out.array(3).integer(then.epoch()).integer(then.stale() ? 1 : 0));
            return out;
        });
    }

    private Plan plan(RowKey row, BiFunction<Session, RespWriter, Answer> read) {
        return new Plan(Footprint.EVERYTHING, Operation.OTHER, () -> {
            RespWriter out = connection.reply();
            return connection
                    .seatForReadsOf(row.table())
                    .thenCompose(SharedSessions.Seat::forAnyEpoch)
                    .thenCompose(open -> listings.run(row.table(), () -> read.apply(open.session(), out)));
        });
    }

    private static void write(@Nullable Row row, RespWriter out) {
        if (row == null) out.nothing();
        else out.row(row.schema(), row.packed(), 0, row.packed().length);
    }
}
