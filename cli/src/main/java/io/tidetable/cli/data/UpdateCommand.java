package io.tidetable.cli.data;

import io.tidetable.cli.command.OneTableCommand;
import io.tidetable.client.Futures;
import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Saved;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.tools.text.Printable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "update",
        description = "Sets fields of a row, adds to them, or deletes the row. Returns once the change is readable.",
        footer = "%nExample: tidetable update viewers alice --set banned=true --add strikes=1 --dir D")
public final class UpdateCommand extends OneTableCommand {
    @Parameters(index = "0", paramLabel = "TABLE")
    private String table = "";

    @Parameters(index = "1", paramLabel = "KEY")
    private String key = "";

    @Option(
            names = "--set",
            paramLabel = "FIELD=VALUE",
            description = "Bytes are Base64; floats are separated by commas.")
    private List<String> sets = new ArrayList<>();

    @Option(names = "--add", paramLabel = "FIELD=NUMBER", description = "The number may be negative.")
    private List<String> adds = new ArrayList<>();

    @Option(
            names = "--if",
            paramLabel = "FIELD=VALUE",
            description =
                    "Change the row only if the field has this value, and fail otherwise. A missing row has its defaults.")
    private List<String> conditions = new ArrayList<>();

    @Option(names = "--delete", description = "Delete the row.")
    private boolean delete;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "An idempotency key: sending the update again with it applies it once.")
    private @Nullable String id;

    @Option(names = "--no-wait", description = "Return once the update is saved, before its epoch commits.")
    private boolean noWait;

    @Override
    public void run(Tidetable client) {
        String identity = id != null ? id : Futures.await(client.newKey()).toString();
        Update update = Update.of(table, key).withKey(identity);
        for (String edit : sets) update = with(edit, update::setText);
        for (String edit : adds) update = with(edit, update::addText);
        for (String condition : conditions) update = with(condition, update::onlyIfText);
        Session session = client.session();
        Saved saved;
        try {
            saved = session.update(delete ? update.delete() : update);
        } catch (OutcomeUnknownException e) {
            throw new IllegalStateException(e.getMessage() + ". It is safe to run this again with --id " + identity, e);
        }
        if (!noWait) awaitReadable(session, update.row());
        report(
                (conditions.isEmpty() ? "saved" : "applied") + "; for "
                        + saved.keyLifetime().toSeconds() + " s, a repeat with --id " + Printable.printable(identity)
                        + " changes nothing",
                JsonObjects.object()
                        .put("stamp", saved.stamp())
                        .put("position", saved.position())
                        .put("id", identity)
                        .put("key_lifetime_s", saved.keyLifetime().toSeconds())
                        .put(
                                "keys_known_since",
                                saved.keysKnownSince().map(Object::toString).orElse(null))
                        .put("session", session.token()));
    }

    /** The update is saved whatever happens here, so the command must not fail and invite a second one. */
    private void awaitReadable(Session session, RowKey row) {
        try {
            session.get(row);
        } catch (RefusedException e) {
            remark("the update is saved, but could not be read back yet: " + e.getMessage());
        }
    }

    private static Update with(String edit, BiFunction<String, String, Update> apply) {
        int equals = edit.indexOf('=');
        if (equals < 1) throw new IllegalArgumentException("'" + edit + "' is not of the form FIELD=VALUE");
        return apply.apply(edit.substring(0, equals), edit.substring(equals + 1));
    }

    @Override
    protected String table() {
        return table;
    }
}
