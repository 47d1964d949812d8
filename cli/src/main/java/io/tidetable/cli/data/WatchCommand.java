package io.tidetable.cli.data;

import io.tidetable.cli.command.OneTableCommand;
import io.tidetable.client.ReadSet;
import io.tidetable.client.Selection;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Watch;
import io.tidetable.client.json.JsonText;
import io.tidetable.client.json.WatchJson;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "watch",
        description =
                "Prints rows as a line of JSON, and then a line whenever some of them change, until it is stopped.")
public final class WatchCommand extends OneTableCommand {
    @Parameters(index = "0", paramLabel = "TABLE")
    private String table = "";

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY")
    private List<String> keys = new ArrayList<>();

    @Option(names = "--fields", paramLabel = "FIELD", split = ",", description = "Only these fields.")
    private List<String> fields = new ArrayList<>();

    @Option(names = "--count", paramLabel = "N", description = "End after so many lines.")
    private long count = Long.MAX_VALUE;

    @Override
    public void run(Tidetable client) throws IOException {
        if (count < 1) throw new IllegalArgumentException("--count must be 1 or more");
        var selection = new Selection(table, fields.isEmpty() ? null : fields);
        var reads = new ReadSet();
        keys.forEach(key -> reads.add(selection, key));
        // System.out would swallow a failed write, and the watch would outlive its reader.
        OutputStream out = new FileOutputStream(FileDescriptor.out);
        try (Watch watch = client.session().watch(reads)) {
            for (long line = 0; line < count; line++)
                out.write(WatchJson.event(new JsonText(512).raw("{"), watch.next())
                        .raw("}\n")
                        .toBytes());
        }
    }

    @Override
    protected String table() {
        return table;
    }
}
