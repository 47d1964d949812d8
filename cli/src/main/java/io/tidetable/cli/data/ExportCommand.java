package io.tidetable.cli.data;

import io.tidetable.cli.command.LocalPaths;
import io.tidetable.cli.command.OneTableCommand;
import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.export.TableExport;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.view.Problem;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        description = "Writes every row of a table at one epoch, as JSON Lines in no particular order.")
public final class ExportCommand extends OneTableCommand {
    private record Written(long rows, long epoch) {}

    @Parameters(paramLabel = "TABLE")
    private String table = "";

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "Write here, gzipped if it ends in .gz, instead of to standard output.")
    private @Nullable Path output;

    @Override
    public void run(Tidetable client) throws IOException {
        String name = client.table(table).name();
        // A restore loads nothing into the tables that it has replaced.
        if (!Catalog.isReplaced(name)) requireNoRestore(client);
        Path file = output;
        if (file == null) {
            // System.out would swallow a failed write, and a full disk would pass for a whole export.
            try (Snapshot snapshot = client.snapshot()) {
                TableExport.toStream(snapshot, name, new FileOutputStream(FileDescriptor.out));
            }
            return;
        }
        Optional<String> ending = LocalPaths.foreignEnding(file);
        if (ending.isPresent())
            throw new IOException("export writes only JSON Lines, and no ." + ending.get()
                    + " file. End the name in .jsonl, or in .jsonl.gz to have it gzipped.");
        Written written = client.withSnapshot(
                snapshot -> new Written(TableExport.toFile(snapshot, name, file), snapshot.epoch()));
        report(
                "exported " + written.rows + " rows at epoch " + written.epoch,
                JsonObjects.object()
                        .put("table", name)
                        .put("rows", written.rows)
                        .put("epoch", written.epoch));
    }

    private static void requireNoRestore(Tidetable client) throws IOException {
        try {
            if (Futures.await(client.status(client.jobId().name()))
                    .problemCodes()
                    .contains(Problem.Code.RESTORE))
                throw new IOException("a restore has not finished, so the table is only partly there");
        } catch (RefusedException e) {
            // An account that may read only some tables gets no status.
            if (e.reason() != Refusal.FORBIDDEN) throw e;
        }
    }

    @Override
    protected String table() {
        return table;
    }
}
