package io.tidetable.gateway.resp;

import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.client.UpdateOrder;
import io.tidetable.client.Values;
import io.tidetable.client.json.JsonText;
import io.tidetable.client.json.UpdateJson;
import io.tidetable.gateway.limits.HeavyWork;
import io.tidetable.gateway.pipeline.Clients;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Footprint;
import io.tidetable.gateway.request.Operation;
import io.tidetable.gateway.request.Utf8;
import io.tidetable.net.auth.Right;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** TT.UPDATE. */
record UpdateCommands(Connection connection, HeavyWork work, UpdateOrder order) {
    private static final String USAGE =
            "TT.UPDATE TABLE:KEY ID [JSON] (IF FIELD VALUE | SET FIELD VALUE | ADD FIELD N | DELETE)...";

    Plan update(Command command) {
        if (command.count() < 3) throw Failure.Kind.INVALID.because("wrong number of arguments: use " + USAGE);
        RowKey key = command.row(0);
        // Spring Data Redis takes nothing but strings in the reply to a command that it does not know.
        boolean asJson = command.keyword(2).equals("JSON");
        return new Plan(Footprint.ofWrite(key), Operation.UPDATE, () -> {
            RespWriter out = connection.reply();
            return order.next(
                            key,
                            place -> connection
                                    .seat(Right.UPDATE)
                                    .inJobOf(key.table())
                                    .thenCompose(SharedSessions.Seat::forUpdates)
                                    .thenCompose(open -> parse(open.client(), key, command, asJson ? 3 : 2)
                                            .thenCompose(
                                                    update -> open.session().updateAsync(update.at(place)))))
                    .thenApply(saved -> asJson
                            ? out.bulk(UpdateJson.describe(saved, new JsonText(96).raw("{"))
                                    .raw("}")
                                    .toBytes())
                            : out.array(2).integer(saved.stamp()).integer(saved.position()));
        });
    }

    private CompletableFuture<Update> parse(Tidetable client, RowKey key, Command command, int firstEdit) {
        return Clients.byCurrentSchema(client, () -> {
            List<Edit> edits = edits(client.table(key.table()), command, firstEdit);
            return work.runIf(command.upload().isLarge(), () -> {
                Update update = Update.of(key).withKey(command.argument(1));
                for (Edit edit : edits) update = edit.addTo(update);
                return update;
            });
        });
    }

    private interface Edit {
        Update addTo(Update update);
    }

    private static List<Edit> edits(Schema table, Command command, int first) {
        List<Edit> edits = new ArrayList<>();
        for (int at = first; at < command.count(); ) {
            String verb = command.keyword(at++);
            if (verb.equals("DELETE")) {
                edits.add(Update::delete);
                continue;
            }
            if (!List.of("IF", "SET", "ADD").contains(verb) || at + 2 > command.count())
                throw Failure.Kind.INVALID.because("syntax error at argument " + at + ": use " + USAGE);
            Catalog.Field field = table.fields().get(table.field(command.text(at++)));
            byte[] given = command.argument(at++);
            if (verb.equals("ADD")) edits.add(update -> update.addText(field.name(), text(field, given)));
            else if (verb.equals("IF")) edits.add(update -> update.onlyIf(field.name(), value(field, given)));
            else edits.add(update -> update.set(field.name(), value(field, given)));
        }
        return edits;
    }

    /** The protocol carries any bytes, so a bytes field needs no Base64. */
    private static Object value(Catalog.Field field, byte[] given) {
        return field.type() == FieldType.BYTES ? given : Values.parse(field, text(field, given));
    }

    private static String text(Catalog.Field field, byte[] given) {
        return Utf8.text(given, "the value for field '" + field.name() + "'");
    }
}
