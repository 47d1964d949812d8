package io.tidetable.cli.data;

import io.tidetable.cli.command.OneTableCommand;
import io.tidetable.client.MultiReadResult;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.tools.text.Printable;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.util.RawValue;

@Command(name = "get", description = "Reads rows, all at one epoch.")
public final class GetCommand extends OneTableCommand {
    @Parameters(index = "0", paramLabel = "TABLE")
    private String table = "";

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY")
    private List<String> keys = new ArrayList<>();

    @Option(
            names = "--session",
            paramLabel = "TOKEN",
            description = "Go on from the session that an earlier --json result names.")
    private String tokens = "";

    @Option(names = "--sync", description = "First wait until everything acknowledged so far is readable.")
    private boolean sync;

    @Override
    public void run(Tidetable client) {
        Session session = client.session(tokens);
        if (sync) session.sync();
        MultiReadResult result =
                session.getAll(keys.stream().map(key -> RowKey.of(table, key)).toList());
        StringBuilder text = new StringBuilder("epoch " + result.epoch() + (result.stale() ? " (stale)" : ""));
        var json = JsonObjects.object().put("epoch", result.epoch()).put("stale", result.stale());
        var rows = json.putArray("rows");
        for (int i = 0; i < keys.size(); i++) {
            Row row = result.rows().get(i);
            text.append('\n').append(Printable.printable(keys.get(i) + "  " + (row == null ? "(no row)" : row)));
            rows.addRawValue(new RawValue(String.valueOf(row)));
        }
        report(text.toString(), json.put("session", session.token()));
    }

    @Override
    protected String table() {
        return table;
    }
}
