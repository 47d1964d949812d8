package io.tidetable.cli.data;

import io.tidetable.cli.command.OneTableCommand;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.ExportJson;
import io.tidetable.tools.export.ImportedRecords;
import io.tidetable.tools.export.PackedRecords;
import io.tidetable.tools.ingest.MissingFields;
import io.tidetable.tools.input.InputOptions;
import io.tidetable.tools.input.JsonLinesReader;
import io.tidetable.tools.input.Remarks;
import io.tidetable.tools.input.Spool;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.wire.Catalog;
import java.io.IOException;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = "Loads the JSON Lines of an export, gzipped or not. Each line replaces its row; other rows stay.")
public final class ImportCommand extends OneTableCommand {
    @Parameters(index = "0", paramLabel = "TABLE")
    private String table = "";

    @Parameters(index = "1", paramLabel = "FILE", description = "A file, or - for standard input.")
    private String file = "";

    @Option(
            names = "--no-changes",
            description = "Do not give the rows to the job as changes, because the tables that it derives from this one"
                    + " are imported too.")
    private boolean noChanges;

    @Mixin
    private InputOptions options = new InputOptions();

    @Mixin
    private MissingFields missing = new MissingFields();

    @Override
    public void run(Tidetable client) throws IOException {
        Remarks remarks = options.remarks(this::remark);
        ExportJson lines = new ExportJson(client.table(table), options.json(remarks));
        try (Spool spool = new Spool(client.source(Catalog.IMPORT_PREFIX + table))) {
            JsonLinesReader.LineFormat format = PackedRecords.areIn(table)
                    ? new ImportedRecords(table, client.map().catalog(), lines::add, remarks)
                    : lines::add;
            options.read(file, input -> new JsonLinesReader(format, spool, remarks).read(input));
            if (spool.records() > 0)
                missing.check(spool.source(), spool.namedFields(), Set.of(), remarks, "rename it in the file");
            if (lines.skippedDeadlines())
                remark(
                        "an import does not keep expires_ms. Each row gets the table's whole TTL, also one that has expired since the backup");
            if (lines.expired() > 0)
                remark("leaving out " + lines.expired() + " rows that had expired before the backup was taken");
            if (noChanges) spool.makeNoChanges();
            // Fresh streams, since importing a file again must put its rows back.
            spool.sendRows(client, ProducerOptions.newStreamName("import"), true);
            report(
                    "imported " + spool.records() + " rows into " + table
                            + (remarks.skipped() == 0 ? "" : "; skipped " + remarks.skipped() + " bad lines"),
                    JsonObjects.object()
                            .put("table", table)
                            .put("rows", spool.records())
                            .put("skipped_lines", remarks.skipped()));
        }
    }

    @Override
    protected String table() {
        return table;
    }
}
