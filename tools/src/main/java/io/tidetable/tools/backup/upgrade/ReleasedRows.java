package io.tidetable.tools.backup.upgrade;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.client.json.EventJson;
import io.tidetable.client.json.ExportJson;
import io.tidetable.tools.backup.BackupData;
import io.tidetable.tools.backup.BackupManifest;
import io.tidetable.tools.input.InputOptions;
import io.tidetable.tools.input.JsonLinesReader;
import io.tidetable.tools.input.Remarks;
import io.tidetable.tools.input.Spool;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.catalog.Deadlines;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** The rows of a backup without parts, checked and packed for sending. They are read by the backup's own catalog, so that needs no cluster. */
final class ReleasedRows implements AutoCloseable {
    private final Path folder;
    private final BackupManifest manifest;
    private final Catalog catalog;
    private final boolean dated;
    private final Consumer<String> remark;
    private final Map<String, Spool> spools = new LinkedHashMap<>();

    /** @param dated whether rows keep their deadlines */
    ReleasedRows(Path folder, BackupManifest manifest, Catalog catalog, boolean dated, Consumer<String> remark) {
        this.folder = folder;
        this.manifest = manifest;
        this.catalog = catalog;
        this.dated = dated;
        this.remark = remark;
    }

    void readAll() throws IOException {
        for (BackupManifest.Table table : manifest.tables()) {
            if (table.rows() == 0) continue;
            Schema schema = schemaOf(table.name());
            var lines = new ExportJson(schema, EventJson.strict());
            LongAdder shortened = new LongAdder();
            read(table, (text, from, to, batch) -> {
                try {
                    lines.add(text, from, to, batch);
                } catch (RefusedException e) {
                    if (manifest.isExact()) throw e;
                    addShortened(lines, schema, Arrays.copyOfRange(text, from, to), batch);
                    shortened.increment();
                }
            });
            if (shortened.sum() > 0)
                remark.accept(shortened + " rows of '" + table.name() + "' had strings that were not UTF-8. The release"
                        + " that wrote this backup did not keep their bytes, so question marks stand in for them");
        }
    }

    /** Reads the dead letters again, with the names that their sources have in the cluster that restores them. */
    void redirectLetters(RestoredSources sources) throws IOException {
        var lines = new ExportJson(schemaOf(Catalog.DEAD_LETTERS), EventJson.strict());
        for (BackupManifest.Table table : manifest.tables()) {
            if (!table.name().equals(Catalog.DEAD_LETTERS) || table.rows() == 0) continue;
            read(table, (text, from, to, batch) -> {
                byte[] letter = sources.redirect(text, from, to);
                lines.add(letter, 0, letter.length, batch);
            });
        }
    }

    /** By name, the tables that have rows. */
    Map<String, Spool> spools() {
        return spools;
    }

    void forEach(String table, BackupData.RowVisitor visitor) throws IOException {
        Spool spool = spools.get(table);
        if (spool == null) return;
        Schema schema = schemaOf(table);
        spool.forEach(spool.records(), (bytes, from, length) -> {
            PackedReader in = new PackedReader(bytes, from, from + length);
            byte[] key = Arrays.copyOfRange(bytes, in.skip(in.length()), in.position());
            long deadline = spool.hasDeadlines() ? Packed.unzigzag(in.varint()) : Deadlines.NEVER;
            var row = new Row(schema, Arrays.copyOfRange(bytes, in.position(), from + length));
            visitor.row(
                    key,
                    deadline == Deadlines.NEVER || !spool.keeps(deadline, bytes, in.position(), from + length)
                            ? Long.MAX_VALUE
                            : deadline,
                    row);
        });
    }

    @Override
    public void close() throws IOException {
        for (Spool spool : spools.values()) spool.close();
    }

    private Schema schemaOf(String table) {
        int number = catalog.tableIndex(table);
        return new Schema(table, number, catalog.tables().get(number).fields());
    }

    private void read(BackupManifest.Table table, JsonLinesReader.LineFormat format) throws IOException {
        int number = catalog.sourceIndex(Catalog.IMPORT_PREFIX + table.name());
        Catalog.Source source = catalog.sources().get(number);
        List<Catalog.Field> fields =
                manifest.hasDeadlinesAndKeys() ? Deadlines.insert(source.fields(), 1) : source.fields();
        Spool spool = new Spool(new Schema(source.name(), number, fields));
        if (!dated) spool.keepDeadlines(manifest.renewal(catalog, table.name())::keeps);
        Spool before = spools.put(table.name(), spool);
        if (before != null) before.close();
        Path file = folder.resolve("table-" + manifest.tables().indexOf(table) + ".jsonl.gz");
        var reader = new JsonLinesReader(format, spool, new Remarks(remark, false));
        new InputOptions().read(file.toString(), reader::read);
        if (spool.records() != table.rows())
            throw new IOException(file + " is damaged: it has " + spool.records() + " rows, not " + table.rows()
                    + ". Nothing was sent.");
    }

    /**
     * Formats 1 and 2 wrote U+FFFD for each byte of a string that was not UTF-8. That takes three bytes, so the string may
     * have outgrown its field. With one byte in its place it fits again.
     */
    private static void addShortened(ExportJson lines, Schema table, byte[] line, EventBatch batch) {
        var shorter = new ByteArrayOutputStream();
        try (JsonParser in = JsonMapper.shared().createParser(line);
                JsonGenerator out = JsonMapper.shared().createGenerator(shorter)) {
            for (JsonToken token; (token = in.nextToken()) != null; ) {
                if (token.isNumeric()) out.writeNumber(in.getString());
                else if (token == JsonToken.VALUE_STRING && hasOutgrownItsField(in, table))
                    out.writeString(in.getString().replace('\uFFFD', '?'));
                else out.copyCurrentEvent(in);
            }
        } catch (JacksonException e) {
            throw RefusedException.invalid("malformed JSON: " + e.getOriginalMessage());
        }
        lines.add(shorter.toByteArray(), 0, shorter.size(), batch);
    }

    private static boolean hasOutgrownItsField(JsonParser in, Schema table) {
        int field = in.currentName() == null ? -1 : table.find(in.currentName());
        return field >= 0
                && in.getString().getBytes(StandardCharsets.UTF_8).length
                        > table.fields().get(field).size();
    }
}
