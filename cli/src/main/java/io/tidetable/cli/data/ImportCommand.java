package io.tidetable.cli.data;

import io.tidetable.cli.command.OneTableCommand;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.ExportJson;
import io.tidetable.tools.export.DerivedImports;
import io.tidetable.tools.export.ImportedDeadlines;
import io.tidetable.tools.export.ImportedExpiries;
import io.tidetable.tools.export.ImportedRecords;
import io.tidetable.tools.export.PackedRecords;
import io.tidetable.tools.export.StoredValues;
import io.tidetable.tools.ingest.EventFile;
import io.tidetable.tools.ingest.MissingFields;
import io.tidetable.tools.input.InputOptions;
import io.tidetable.tools.input.JsonLinesReader;
import io.tidetable.tools.input.Remarks;
import io.tidetable.tools.input.Spool;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.Deadlines;
import java.io.IOException;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description =
                "Loads the JSON Lines of an export, or with --key CSV or flat JSON Lines. Each line replaces its row; other rows stay.")
public final class ImportCommand extends OneTableCommand {
    @Parameters(index = "0", paramLabel = "TABLE")
    private String table = "";

    @Parameters(index = "1", paramLabel = "FILE", description = "A file, or - for standard input.")
    private String file = "";

    @Option(
            names = "--key",
            paramLabel = "COLUMN",
            description = "Read the file as ingest does, with each row's key in this column or JSON member.")
    private @Nullable String keyColumn;

    @Option(
            names = "--no-changes",
            description = "Do not give the rows to the job as changes, because the tables that it derives from this one"
                    + " are imported too.")
    private boolean noChanges;

    @Option(
            names = "--changes",
            description = "Give the rows to the job as changes, although a table that it derives from this one has been"
                    + " imported too.")
    private boolean changes;

    @Option(
            names = "--restart-lifetimes",
            description = "Give each row the table's whole TTL. By default a row with expires_ms expires then.")
    private boolean restartLifetimes;

    @Option(
            names = "--ignore-expiries",
            description = "Import the table although rows that were imported into another have expired, because these"
                    + " rows do not count them.")
    private boolean ignoreExpiries;

    @Mixin
    private EventFile flat = new EventFile();

    @Mixin
    private MissingFields missing = new MissingFields();

    @Override
    public void run(Tidetable client) throws IOException {
        if (changes && noChanges) throw new IllegalArgumentException("give either --changes or --no-changes");
        if (keyColumn == null
                && (flat.hasColumns() || file.toLowerCase(Locale.ROOT).matches(".*\\.[ct]sv(\\.gz)?")))
            throw new IllegalArgumentException("name the column of the rows' keys, with --key COLUMN");
        if (keyColumn != null && PackedRecords.areIn(table))
            throw new IllegalArgumentException("table '" + table + "' takes only the lines of an export");
        InputOptions options = flat.options();
        Remarks remarks = options.remarks(this::remark);
        ExportJson lines = new ExportJson(client.table(table), options.json(remarks));
        Catalog catalog = client.map().catalog();
        var derived = new DerivedImports(client, catalog);
        if (!changes && !noChanges) derived.requireNoneFrom(table);
        var expiries = new ImportedExpiries(client, catalog);
        try (Spool spool = newSpool(client.source(Catalog.IMPORT_PREFIX + table), catalog)) {
            JsonLinesReader.LineFormat format =
                    PackedRecords.areIn(table) ? new ImportedRecords(table, catalog, lines::add, remarks) : lines::add;
            if (keyColumn != null) flat.readRows(file, keyColumn, spool, remarks);
            else options.read(file, input -> new JsonLinesReader(format, spool, remarks).read(input));
            if (spool.records() > 0)
                missing.check(
                        spool.source(),
                        spool.namedFields(),
                        Set.of(),
                        remarks,
                        keyColumn == null ? "rename it in the file" : "use --column FIELD=NAME");
            if (keyColumn != null)
                new StoredValues(client, table, missing.unexcused(spool.source(), spool.namedFields()))
                        .requireNoneResetBy(spool);
            if (lines.skippedDeadlines() && !restartLifetimes)
                throw new IOException(
                        "the rows have expires_ms, but table '" + table + "' has no TTL. Nothing was sent."
                                + " To keep them for good, also those that have expired since, add --restart-lifetimes");
            var deadlines = new ImportedDeadlines(catalog, table, System.currentTimeMillis(), !noChanges);
            ImportedDeadlines.Survey survey = deadlines.survey(spool);
            long expired = lines.expired() + survey.leftOut();
            if (noChanges) expiries.requireNoneLeftOut(table, expired, restartLifetimes);
            if (!ignoreExpiries) expiries.requireNoneCountedBy(table, "Nothing was sent");
            spool.dateBy(deadlines);
            if (noChanges) spool.makeNoChanges();
            if (spool.records() > 0) derived.note(table);
            expiries.note(table, lines.expired() > 0 ? Long.MIN_VALUE : survey.firstMillis());
            // Fresh streams, since importing a file again must put its rows back.
            spool.sendRows(client, ProducerOptions.newStreamName("import"), true);
            if (!ignoreExpiries) expiries.requireNoneCountedBy(table, "All rows were sent");
            if (lines.expired() > 0)
                remark("left out " + lines.expired() + " rows that had expired before the backup was taken");
            if (survey.leftOut() > 0)
                remark("left out " + survey.leftOut() + " rows that have expired. --restart-lifetimes brings back"
                        + " those that were live at the backup");
            long rows = spool.records() - survey.leftOut();
            report(
                    "imported " + rows + " rows into " + table
                            + (remarks.skipped() == 0 ? "" : "; skipped " + remarks.skipped() + " bad lines"),
                    JsonObjects.object()
                            .put("table", table)
                            .put("rows", rows)
                            .put("expired_rows", expired)
                            .put("skipped_lines", remarks.skipped()));
        }
    }

    private Spool newSpool(Schema source, Catalog catalog) throws IOException {
        if (restartLifetimes || keyColumn != null || ImportedDeadlines.ttlMillis(catalog, table) == 0)
            return new Spool(source);
        var spool = new Spool(new Schema(source.name(), source.number(), Deadlines.insert(source.fields(), 1)));
        spool.noteNamed(1);
        return spool;
    }

    @Override
    protected String table() {
        return table;
    }
}
