package io.tidetable.tools.backup;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.OutputJson;
import io.tidetable.storage.io.Durably;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Outputs;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * A backup's copy of each output's records, so that none is lost that no reader or sink had yet. The new cluster's
 * followers do not get them, since their epochs would mean nothing there, and are told of that gap. For sinks, see {@link BackupSinks}.
 */
public final class BackupOutputs {
    static final String FILE_PREFIX = "output-";

    private BackupOutputs() {}

    static Path file(Path dir, String output) {
        return dir.resolve(FILE_PREFIX + output + ".jsonl.gz");
    }

    /** Writes the records that are still kept, up to and including that epoch. */
    public static void write(Tidetable client, Catalog catalog, long epoch, Path dir) throws IOException {
        for (String output : Outputs.names(catalog)) {
            // Only its owner can read a temporary file, and the records may be personal.
            Path partial = Files.createTempFile(dir, FILE_PREFIX, ".partial");
            try {
                try (var out = new GZIPOutputStream(Files.newOutputStream(partial), 1 << 16)) {
                    copy(client, output, epoch, out);
                }
                Durably.replace(file(dir, output), partial);
            } finally {
                Files.deleteIfExists(partial);
            }
        }
    }

    /** Leaves the row {@link Outputs#GAP_KEY} in each output of which the backup has records, or had lost some. */
    public static void markGaps(Tidetable client, Path dir, String streamPrefix, LongSupplier batchMillis)
            throws IOException {
        Catalog catalog = client.map().catalog();
        for (String output : Outputs.names(catalog)) {
            if (!hasLines(file(dir, output))) continue;
            Catalog.Table log = catalog.tables().get(catalog.tableIndex(Outputs.PREFIX + output));
            byte[] row = new Outputs.Chunk(0, client.session().sync(), 0, 0, 0, new byte[0]).toRow();
            BackupSinks.load(
                    client,
                    log,
                    streamPrefix,
                    batchMillis,
                    (writer, deadline) -> BackupSinks.add(writer, Outputs.GAP_KEY, deadline, row));
        }
    }

    private static boolean hasLines(Path file) throws IOException {
        if (!Files.exists(file)) return false;
        try (var in = new GZIPInputStream(Files.newInputStream(file))) {
            return in.read() >= 0;
        }
    }

    private static void copy(Tidetable client, String output, long epoch, OutputStream out) throws IOException {
        for (OutputCursor cursor = OutputCursor.oldest(); cursor.completeEpoch() < epoch; ) {
            OutputPage page = client.readOutput(output, cursor, OutputPage.MOST_RECORDS, Duration.ZERO);
            out.write(OutputJson.lines(page, epoch));
            cursor = page.next();
        }
    }
}
