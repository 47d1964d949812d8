package io.tidetable.cli.data;

import io.tidetable.cli.command.OneTableCommand;
import io.tidetable.client.History;
import io.tidetable.client.ReadResult;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.HistoryJson;
import io.tidetable.client.json.JsonText;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.tools.text.Printable;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.util.RawValue;

@Command(
        name = "history",
        description = "Lists the changes of a row's kept fields, newest first, or shows the fields at a past time.")
public final class HistoryCommand extends OneTableCommand {
    private static final String NO_ROW = "(no row)";

    @Parameters(index = "0", paramLabel = "TABLE")
    private String table = "";

    @Parameters(index = "1", paramLabel = "KEY")
    private String key = "";

    @Option(
            names = "--as-of",
            paramLabel = "TIME",
            description = "Show the fields as they were then: milliseconds since 1970, or as in 2027-01-10T14:05:00Z.")
    private @Nullable String asOf;

    @Option(names = "--fields", paramLabel = "FIELD", split = ",", description = "With --as-of: only these fields.")
    private List<String> fields = new ArrayList<>();

    @Override
    public void run(Tidetable client) {
        if (asOf == null && !fields.isEmpty()) throw new IllegalArgumentException("--fields goes with --as-of");
        Session session = client.session();
        session.sync();
        if (asOf == null) list(session.history(RowKey.of(table, key)));
        else show(session.getAsOf(RowKey.of(table, key), millis(asOf), fields));
    }

    private void list(History history) {
        var text = new StringBuilder(heading(history.epoch(), history.stale()))
                .append(", with all changes after ")
                .append(Instant.ofEpochMilli(history.completeAfterMillis()));
        for (History.Change change : history.changes())
            text.append('\n')
                    .append(Printable.printable("%s  %s%s  %s -> %s"
                            .formatted(
                                    Instant.ofEpochMilli(change.timeMillis()),
                                    HistoryJson.causeOf(change),
                                    change.account() == null ? "" : " by " + change.account(),
                                    change.existed() ? change.before() : NO_ROW,
                                    change.exists() ? change.after() : NO_ROW)));
        report(
                text.toString(),
                HistoryJson.history(new JsonText(512).raw("{"), history).raw("}"));
    }

    private void show(ReadResult then) {
        report(
                heading(then.epoch(), then.stale()) + "\n"
                        + Printable.printable(key + "  " + (then.row() == null ? NO_ROW : then.row())),
                JsonObjects.object()
                        .put("epoch", then.epoch())
                        .put("stale", then.stale())
                        .putRawValue("row", new RawValue(String.valueOf(then.row()))));
    }

    private static String heading(long epoch, boolean stale) {
        return "epoch " + epoch + (stale ? " (stale)" : "");
    }

    private static long millis(String time) {
        try {
            return time.matches("\\d{1,18}")
                    ? Long.parseLong(time)
                    : OffsetDateTime.parse(time).toInstant().toEpochMilli();
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(
                    "--as-of takes milliseconds since 1970, or a time such as 2027-01-10T14:05:00Z, not '" + time + "'",
                    e);
        }
    }

    @Override
    protected String table() {
        return table;
    }
}
