package io.tidetable.tools.export;

import io.tidetable.client.RowPage;
import io.tidetable.client.Snapshot;
import io.tidetable.client.TidetableException;
import io.tidetable.client.json.ExportJson;
import io.tidetable.storage.io.Durably;
import io.tidetable.storage.io.Presence;
import io.tidetable.tools.parquet.ParquetColumns;
import io.tidetable.tools.parquet.ParquetRows;
import io.tidetable.tools.text.Progress;
import io.tidetable.wire.Catalog;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes a snapshot's table as JSON Lines or Parquet. Each page is formatted, and zipped, on the thread that fetched it. */
public final class TableExport {
    private static final int THREADS = Math.clamp(2L * Runtime.getRuntime().availableProcessors(), 4, 16);

    /**
     * A table's rows at one epoch.
     *
     * @param expiry if the pages have deadlines, the lines say when their rows expire and whether they have
     * @param scan hands over all pages
     */
    public record Source(
            String table, long epoch, Catalog catalog, ExportJson.Expiry expiry, Consumer<Consumer<RowPage>> scan) {
        static Source of(Snapshot snapshot, String table) {
            return new Source(
                    table,
                    snapshot.epoch(),
                    snapshot.catalog(),
                    ExportJson.Expiry.NONE,
                    pages -> snapshot.scan(table, THREADS, pages));
        }
    }

    private TableExport() {}

    /** The file appears only once it is whole and on disk. It is gzipped if its name ends in .gz. Returns the rows written. */
    public static long toFile(Snapshot snapshot, String table, Path file) throws IOException {
        return toFile(Source.of(snapshot, table), file);
    }

    public static long toFile(Source source, Path file) throws IOException {
        boolean zip = file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
        try (PartialFile partial = beside(file)) {
            OutputStream out = Channels.newOutputStream(partial.channel());
            if (zip) out.write(zipped(new byte[0])); // so that an empty table gives valid gzip too
            long rows = write(source, out, zip ? TableExport::zipped : UnaryOperator.identity());
            Durably.replace(file, partial.path());
            return rows;
        }
    }

    /** As {@link #toFile}. The file's metadata has the epoch. */
    public static long toParquet(Snapshot snapshot, String table, ParquetColumns columns, Path file)
            throws IOException {
        LongAdder rows = new LongAdder();
        try (PartialFile partial = beside(file);
                var parquet = new ParquetRows(columns, partial.path());
                Progress progress = Progress.ofRecords(table, Progress.UNKNOWN)) {
            snapshot.scan(table, THREADS, page -> {
                long count = parquet.add(page);
                rows.add(count);
                progress.add(count);
            });
            parquet.finish(Map.of("tidetable.table", table, "tidetable.epoch", Long.toString(snapshot.epoch())));
            Durably.replace(file, partial.path());
        }
        return rows.sum();
    }

    private static PartialFile beside(Path file) throws IOException {
        if (Presence.attributes(file).filter(found -> !found.isRegularFile()).isPresent())
            throw new IOException(file + " is not a regular file");
        return PartialFile.beside(file);
    }

    public static long toStream(Snapshot snapshot, String table, OutputStream out) {
        try {
            return write(Source.of(snapshot, table), out, UnaryOperator.identity());
        } catch (TidetableException e) {
            throw new IllegalStateException(
                    "the export of " + table + " is incomplete; run it again: " + e.getMessage(), e);
        }
    }

    private static long write(Source source, OutputStream out, UnaryOperator<byte[]> finish) {
        String table = source.table();
        LongAdder rows = new LongAdder();
        var layouts = PackedRecords.areIn(table) ? PackedRecords.layouts(table, source.catalog()) : null;
        try (Progress progress = Progress.ofRecords(table, Progress.UNKNOWN)) {
            Consumer<RowPage> writer = page -> {
                int count = ExportJson.writeInParts(
                        lines -> append(out, finish.apply(lines)), page, source.epoch(), source.expiry(), layouts);
                rows.add(count);
                progress.add(count);
            };
            source.scan().accept(writer);
        }
        return rows.sum();
    }

    private static void append(OutputStream out, byte[] bytes) {
        try {
            synchronized (out) {
                out.write(bytes);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Gzip members that follow one another are one gzip file. */
    private static byte[] zipped(byte[] text) {
        ByteArrayOutputStream zipped = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(zipped, 1 << 16) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        }) {
            out.write(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return zipped.toByteArray();
    }
}
