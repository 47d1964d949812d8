package io.tidetable.gateway.resp;

import io.tidetable.client.MultiReadResult;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.gateway.request.Failure;
import io.tidetable.wire.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A command that reads rows, taken apart, so that it can run alone or with others at one epoch.
 *
 * @param statesAge whether its reply tells the epoch or that it is stale, without which a stale read would mislead
 */
record RowQuery(List<RowKey> keys, boolean statesAge, Format format) {
    static final Set<String> COMMANDS =
            Set.of("HGET", "HMGET", "HGETALL", "HEXISTS", "HLEN", "HKEYS", "HVALS", "EXISTS", "TT.GET");

    // No field of a table starts with an underscore.
    private static final String EPOCH = "_epoch";
    private static final String STALE = "_stale";

    interface Format {
        /** @param read has one row for each of the query's keys */
        void write(Tidetable client, MultiReadResult read, RespWriter out);
    }

    /** @param command one of {@link #COMMANDS} */
    static RowQuery of(Command command) {
        return switch (command.name()) {
            case "HGET" -> fields(command, false);
            case "HMGET" -> fields(command, true);
            case "HEXISTS" -> hasField(command);
            case "HGETALL" -> wholeRow(command, out -> out.map(0), RespWriter::row);
            case "HLEN" ->
                wholeRow(
                        command,
                        out -> out.integer(0),
                        (out, row) -> out.integer(row.schema().fields().size()));
            case "HKEYS" ->
                list(
                        command,
                        row -> row.schema().fields().stream()
                                .map(Catalog.Field::name)
                                .toList());
            case "HVALS" -> list(command, Row::exactValues);
            case "EXISTS" ->
                new RowQuery(
                        command.rows(),
                        false,
                        (_, read, out) -> out.integer(
                                read.rows().stream().filter(Objects::nonNull).count()));
            case "TT.GET" -> new RowQuery(command.rows(), true, (_, read, out) -> withEpoch(read, out));
            default -> throw new IllegalArgumentException("not a read: " + command.name());
        };
    }

    /** One query whose reply is an array of these queries' replies. */
    static RowQuery together(List<RowQuery> queries) {
        List<RowKey> keys =
                queries.stream().flatMap(query -> query.keys.stream()).toList();
        return new RowQuery(keys, queries.stream().anyMatch(RowQuery::statesAge), (client, read, out) -> {
            out.array(queries.size());
            int at = 0;
            for (RowQuery query : queries) {
                var rows = read.rows().subList(at, at + query.keys.size());
                query.format.write(client, new MultiReadResult(read.epoch(), read.stale(), read.overlaid(), rows), out);
                at += rows.size();
            }
        });
    }

    private static void withEpoch(MultiReadResult read, RespWriter out) {
        out.array(3)
                .integer(read.epoch())
                .integer(read.stale() ? 1 : 0)
                .array(read.rows().size());
        for (Row row : read.rows()) {
            if (row == null) out.nothing();
            else out.row(row);
        }
    }

    private static RowQuery wholeRow(Command command, Consumer<RespWriter> missing, BiConsumer<RespWriter, Row> found) {
        command.expectArguments(1, 1);
        return new RowQuery(List.of(command.row(0)), false, (_, read, out) -> {
            Row row = read.rows().getFirst();
            if (row == null) missing.accept(out);
            else found.accept(out, row);
        });
    }

    private static RowQuery list(Command command, Function<Row, List<?>> part) {
        return wholeRow(command, out -> out.array(0), (out, row) -> {
            List<?> elements = part.apply(row);
            out.array(elements.size());
            elements.forEach(out::value);
        });
    }

    /** Asking whether a field exists is no mistake, so an unknown one gets a no. */
    private static RowQuery hasField(Command command) {
        command.expectArguments(2, 2);
        String name = command.text(1);
        return new RowQuery(List.of(command.row(0)), false, (_, read, out) -> {
            Row row = read.rows().getFirst();
            out.integer(
                    row != null
                                    && row.schema().fields().stream()
                                            .anyMatch(field -> field.name().equals(name))
                            ? 1
                            : 0);
        });
    }

    private static RowQuery fields(Command command, boolean asArray) {
        command.expectArguments(2, asArray ? Integer.MAX_VALUE : 2);
        RowKey key = command.row(0);
        List<String> names = new ArrayList<>(command.count() - 1);
        for (int i = 1; i < command.count(); i++) names.add(command.text(i));
        return new RowQuery(List.of(key), names.contains(EPOCH) || names.contains(STALE), (client, read, out) -> {
            Row row = read.rows().getFirst();
            Schema schema = row == null ? client.table(key.table()) : row.schema();
            List<Object> values = row == null ? null : row.exactValues();
            if (names.size() > Math.max(schema.fields().size() + 2, 16))
                throw Failure.Kind.TOO_LARGE.because("the command names more fields than the table has");
            if (asArray) out.array(names.size());
            for (String name : names) {
                if (name.equals(EPOCH)) out.value(read.epoch());
                else if (name.equals(STALE)) out.value(read.stale());
                else {
                    int field = schema.field(name);
                    if (values == null) out.nothing();
                    else out.value(values.get(field));
                }
            }
        });
    }
}
