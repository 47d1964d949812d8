package io.tidetable.cli.data;

import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        description = "Writes every row of a table at one epoch, as JSON Lines in no particular order.")
public final class ExportCommand extends DataCommand {
    @Parameters(paramLabel = "TABLE")
    private String table = "";

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "Write here, gzipped if it ends in .gz, instead of to standard output.")
    private @Nullable Path output;

    @Override
    void run(Tidetable client) throws IOException {
        String name = client.table(table).name();
        try (Snapshot snapshot = client.snapshot()) {
            // System.out would swallow a failed write, and a full disk would pass for a whole export.
            if (output == null) TableExport.toStream(snapshot, name, new FileOutputStream(FileDescriptor.out));
            else {
                long rows = TableExport.toFile(snapshot, name, output);
                report(
                        "exported " + rows + " rows at epoch " + snapshot.epoch(),
                        object().put("table", name).put("rows", rows).put("epoch", snapshot.epoch()));
            }
        }
    }
}
