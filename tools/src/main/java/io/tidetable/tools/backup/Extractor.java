package io.tidetable.tools.backup;

import io.tidetable.backup.ExpiredRows;
import io.tidetable.backup.store.BackupStore;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.RowPage;
import io.tidetable.client.Schema;
import io.tidetable.client.json.ExportJson;
import io.tidetable.client.json.OutputJson;
import io.tidetable.node.security.PrivateFiles;
import io.tidetable.tools.export.TableExport;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.catalog.Deadlines;
import io.tidetable.wire.catalog.Outputs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;

/** Writes a backup's tables and outputs as gzipped JSON Lines. It needs no cluster. */
public final class Extractor {
    private final BackupStore store;
    private final BackupManifest manifest;
    private final Catalog catalog;
    private final BackupParts parts;

    /** @param store the place that holds the backup */
    public Extractor(BackupStore store, JobBackup backup) throws IOException {
        this.store = store;
        manifest = backup.manifest();
        if (!manifest.hasParts())
            throw new IOException("an earlier release wrote " + backup.folder()
                    + ", so its files table-N.jsonl.gz are JSON Lines already");
        catalog = backup.catalog();
        parts = BackupParts.read(backup.folder());
    }

    /** Those of outputs have {@link Outputs#PREFIX}. */
    public Set<String> names() {
        return parts.tables().keySet();
    }

    /** Writes the file NAME.jsonl.gz, and returns how many lines it has. */
    public long extract(String name, Path folder) throws IOException {
        if (!names().contains(name))
            throw new IOException("the backup has no table '" + name + "'; it has " + String.join(", ", names()));
        var rows = new StoredRows(store, parts.of(name));
        PrivateFiles.createFolder(folder);
        Path file =
                folder.resolve(URLEncoder.encode(name, StandardCharsets.UTF_8).replace("%3A", ":") + ".jsonl.gz");
        return Outputs.isLog(name) ? writeRecords(name, rows, file) : writeRows(name, rows, file);
    }

    private long writeRows(String table, StoredRows rows, Path file) throws IOException {
        int number = catalog.tableIndex(table);
        var dated = new Schema(
                table, number, Deadlines.insert(catalog.tables().get(number).fields(), 0));
        ExportJson.Expiry expiry = ExpiredRows.in(
                        catalog, table, manifest.clock().batchMillis())
                .map(ExportJson.Expiry.class::cast)
                .orElse(ExportJson.Expiry.NONE);
        Consumer<Consumer<RowPage>> scan = pages -> {
            try {
                rows.forEachPage(page -> pages.accept(new RowPage(dated, page)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        return TableExport.toFile(new TableExport.Source(table, manifest.epoch(), catalog, expiry, scan), file);
    }

    /** In the order in which a follower gets them. They are sorted in memory. */
    private long writeRecords(String log, StoredRows rows, Path file) throws IOException {
        record Placed(int shard, Outputs.Chunk chunk) {}
        List<Placed> chunks = new ArrayList<>();
        rows.forEach((key, _, row) -> {
            if (StoredRows.isOwnChunk(key)) chunks.add(new Placed(Outputs.shardNamedBy(key), Outputs.Chunk.of(row)));
        });
        chunks.sort(Comparator.comparingLong((Placed each) -> each.chunk.epoch())
                .thenComparingInt(Placed::shard)
                .thenComparingLong(each -> each.chunk.number()));
        Catalog.Source source = catalog.sources().get(catalog.sourceIndex(log));
        var fields = new Schema(log, 0, source.fields()).with(Schema.Dropped.in(catalog, source));
        long count = 0;
        try (var out = new GZIPOutputStream(Files.newOutputStream(PrivateFiles.closeFile(file)))) {
            for (Placed each : chunks) {
                List<OutputRecord> records = OutputRecord.of(
                        fields,
                        new Reply.OutputBatch(each.chunk.epoch(), each.chunk.timeMillis(), each.chunk.records()));
                out.write(OutputJson.lines(
                        new OutputPage(records, Optional.empty(), OutputCursor.oldest(), 0, false), manifest.epoch()));
                count += records.size();
            }
        }
        return count;
    }
}
