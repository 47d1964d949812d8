package io.tidetable.gateway.resp;

import io.tidetable.client.MultiReadResult;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.gateway.access.Right;
import io.tidetable.gateway.resp.SharedSessions.Open;
import io.tidetable.gateway.serve.Answer;
import io.tidetable.gateway.serve.Failure;
import io.tidetable.gateway.serve.Footprint;
import io.tidetable.gateway.serve.HeavyWork;
import io.tidetable.gateway.serve.Operation;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The commands that read rows, and TT.SESSION. */
record ReadCommands(Connection connection, HeavyWork work) {
    private interface Format {
        void write(Tidetable client, MultiReadResult read, RespWriter out);
    }

    Plan hget(Command command) {
        command.expectArguments(2, 2);
        return fields(command, false);
    }

    Plan hmget(Command command) {
        command.expectArguments(2, Integer.MAX_VALUE);
        return fields(command, true);
    }

    Plan hgetall(Command command) {
        command.expectArguments(1, 1);
        return freshRead(List.of(command.row(0)), (_, read, out) -> {
            Row row = read.rows().getFirst();
            if (row == null) out.map(0);
            else out.row(row);
        });
    }

    Plan exists(Command command) {
        return freshRead(
                command.rows(),
                (_, read, out) -> out.integer(
                        read.rows().stream().filter(Objects::nonNull).count()));
    }

    Plan get(Command command) {
        return read(command.rows(), (_, read, out) -> {
            out.array(3)
                    .integer(read.epoch())
                    .integer(read.stale() ? 1 : 0)
                    .array(read.rows().size());
            for (Row row : read.rows()) {
                if (row == null) out.nothing();
                else out.row(row);
            }
        });
    }

    Plan session(Command command) {
        command.expectArguments(0, 1);
        return new Plan(Footprint.EVERYTHING, Operation.OTHER, () -> {
            RespWriter out = connection.reply();
            return connection.seat().forReads().thenApply(open -> {
                if (command.count() == 1) open.session().merge(command.text(0));
                return out.bulk(open.session().token());
            });
        });
    }

    private Plan fields(Command command, boolean asArray) {
        RowKey key = command.row(0);
        return freshRead(List.of(key), (client, read, out) -> {
            Row row = read.rows().getFirst();
            Schema schema = row == null ? client.table(key.table()) : row.schema();
            List<Object> values = row == null ? null : row.values();
            if (command.count() - 1 > Math.max(schema.fields().size(), 16))
                throw Failure.Kind.TOO_LARGE.because("the command names more fields than the table has");
            if (asArray) out.array(command.count() - 1);
            for (int i = 1; i < command.count(); i++) {
                int field = schema.field(command.text(i));
                if (values == null) out.nothing();
                else out.value(values.get(field));
            }
        });
    }

    /** These replies have no place for a stale flag. */
    private Plan freshRead(List<RowKey> keys, Format format) {
        return read(keys, (client, read, out) -> {
            if (read.stale())
                throw Failure.Kind.STALE
                        .because(
                                "epoch " + read.epoch()
                                        + " may be more than two intervals old; try again, or use TT.GET, which marks stale reads")
                        .wrapped();
            format.write(client, read, out);
        });
    }

    private Plan read(List<RowKey> keys, Format format) {
        return new Plan(new Footprint(Footprint.Kind.READ, keys), Operation.READ, () -> {
            RespWriter out = connection.reply();
            return connection
                    .seat(Right.READ)
                    .forReads()
                    .thenCompose(open -> fetch(open, keys)
                            .thenCompose(read -> work.format(read.rows(), () -> {
                                format.write(open.client(), read, out);
                                return new Answer.AtEpoch(read.epoch(), out);
                            })));
        });
    }

    private static CompletableFuture<MultiReadResult> fetch(Open open, List<RowKey> keys) {
        if (keys.size() > 1) return open.session().getAllAsync(keys);
        return open.session()
                .getAsync(keys.getFirst())
                .thenApply(one -> new MultiReadResult(
                        one.epoch(), one.stale(), one.overlaid(), Collections.singletonList(one.row())));
    }
}
