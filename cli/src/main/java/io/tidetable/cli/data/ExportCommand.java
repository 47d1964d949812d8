package io.tidetable.cli.data;

import io.tidetable.cli.command.LocalPaths;
import io.tidetable.cli.command.OneTableCommand;
import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.export.TableExport;
import io.tidetable.tools.parquet.ParquetColumns;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.view.Problem;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        description = "Writes every row of a table at one epoch, as JSON Lines or Parquet, in no particular order.")
public final class ExportCommand extends OneTableCommand {
    private record Written(long rows, long epoch) {}

    enum Format {
        JSONL,
        PARQUET
    }

    @Parameters(paramLabel = "TABLE")
    private String table = "";

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "Write here, gzipped if it ends in .gz, instead of to standard output.")
    private @Nullable Path output;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "jsonl or parquet. Default: jsonl, unless FILE ends in .parquet.")
    private @Nullable Format format;

    @Option(names = "--fields", paramLabel = "FIELD", split = ",", description = "In Parquet, only these fields.")
    private List<String> fields = new ArrayList<>();

    @Option(
            names = "--as-bytes",
            paramLabel = "FIELD",
            split = ",",
            description = "In Parquet, write the key or these strings as binary, since they are not always UTF-8.")
    private List<String> asBytes = new ArrayList<>();

    @Option(
            names = "--as-it-stands",
            description = "Do not wait for a table that is still catching up, such as a new derived table or a copy.")
    private boolean asItStands;

    @Override
    public void run(Tidetable client) throws IOException {
        String name = client.table(table).name();
        // A restore loads nothing into the tables that it has replaced.
        if (!Catalog.isReplaced(name)) requireNoRestore(client);
        Path file = output;
        Optional<String> ending = Optional.ofNullable(file).flatMap(LocalPaths::foreignEnding);
        boolean parquet = format == null ? ending.equals(Optional.of("parquet")) : format == Format.PARQUET;
        if (!parquet && !(fields.isEmpty() && asBytes.isEmpty()))
            throw new IllegalArgumentException(
                    "--fields and --as-bytes are for --format parquet. For some fields as JSON Lines, use query --fields");
        if (file == null) {
            if (parquet) throw new IllegalArgumentException("--format parquet needs --output FILE");
            // System.out would swallow a failed write, and a full disk would pass for a whole export.
            export(
                    client,
                    name,
                    snapshot -> TableExport.toStream(snapshot, name, new FileOutputStream(FileDescriptor.out)));
            return;
        }
        if (parquet ? !suitsParquet(file, ending) : ending.isPresent())
            throw new IOException("export writes only JSON Lines and Parquet, and this name promises another format."
                    + " End it in .jsonl, in .jsonl.gz to have it gzipped, or in .parquet.");
        Written written = export(
                client,
                name,
                snapshot -> new Written(
                        parquet
                                ? TableExport.toParquet(snapshot, name, columnsAt(snapshot, name), file)
                                : TableExport.toFile(snapshot, name, file),
                        snapshot.epoch()));
        report(
                "exported " + written.rows + " rows at epoch " + written.epoch,
                JsonObjects.object()
                        .put("table", name)
                        .put("rows", written.rows)
                        .put("epoch", written.epoch));
    }

    /** Runs the writer on a snapshot in which the table is whole. */
    private <T> T export(Tidetable client, String name, Snapshot.Reader<T, IOException> writer) throws IOException {
        var waits = new AtomicBoolean();
        try {
            return client.withSnapshot(pinned -> {
                Snapshot snapshot = asItStands ? pinned.asItStands() : pinned;
                waits.set(true);
                snapshot.requireWhole(name);
                waits.set(false);
                return writer.read(snapshot);
            });
        } catch (RefusedException e) {
            if (!waits.get()) throw e;
            throw new IOException(e.getMessage() + ". Run this again later, or add --as-it-stands", e);
        }
    }

    private static boolean suitsParquet(Path file, Optional<String> foreignEnding) {
        return foreignEnding
                        .filter(ending -> !List.of("parquet", "parq", "pq").contains(ending))
                        .isEmpty()
                && !file.toString().toLowerCase(Locale.ROOT).matches(".*\\.(gz|jsonl?)");
    }

    /** A deploy may have changed the table since the client's catalog. */
    private ParquetColumns columnsAt(Snapshot snapshot, String name) {
        int number = snapshot.catalog().tableIndex(name);
        if (number < 0) throw new IllegalArgumentException("table '" + name + "' has just been dropped");
        return new ParquetColumns(
                new Schema(name, number, snapshot.catalog().tables().get(number).fields()), fields, asBytes);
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
