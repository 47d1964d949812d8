package io.tidetable.tools.backup.upgrade;

import io.tidetable.client.RowPage;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.storage.io.Presence;
import io.tidetable.tools.backup.BackupManifest;
import io.tidetable.tools.backup.BackupSinks;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Partitioning;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import tools.jackson.databind.json.JsonMapper;

/** The outputs and sinks of a backup without parts. */
final class ReleasedSinks {
    private static final String FILE = "sinks.json";
    private static final int FORMAT = 1;

    /** A sink's file has gzipped {@link RowPage}s, each after its length, and then this. */
    private static final int END = -1;

    private record Saved(int format, List<BackupSinks.Sink> sinks) {}

    private ReleasedSinks() {}

    static boolean hasRecords(Path dir, String output) throws IOException {
        if (!Presence.exists(outputFile(dir, output))) return false;
        try (var in = new GZIPInputStream(Files.newInputStream(outputFile(dir, output)))) {
            return in.read() >= 0;
        }
    }

    private static Path outputFile(Path dir, String output) {
        return dir.resolve(BackupManifest.RELEASED_OUTPUT_PREFIX + output + ".jsonl.gz");
    }

    /** The manifest has checked these files, if it lists them. Backups of 0.5.0 and before have none. */
    static BackupSinks read(Path dir) throws IOException {
        Path file = dir.resolve(FILE);
        BackupSinks.LogRows rows = (sink, keyAndRow) -> forEachRow(sink, dir, keyAndRow);
        if (!Presence.exists(file)) return new BackupSinks(List.of(), rows);
        var json = JsonMapper.shared().readTree(file);
        if (json.path("format").asInt(0) != FORMAT)
            throw new IOException(file + " has a format that this version cannot read");
        return new BackupSinks(JsonMapper.shared().treeToValue(json, Saved.class).sinks, rows);
    }

    /**
     * For such a backup, once its job is deployed. It does not name its cluster, so an id is made from its own, and the brokers
     * have a cursor under that only if the backup has been restored before.
     */
    static BackupSinks ofOutputFiles(
            Path dir, BackupManifest manifest, JobSpec job, Tidetable client, Consumer<String> remark) {
        byte[] id = manifest.id().getBytes(StandardCharsets.UTF_8);
        long cluster = Partitioning.hash(id, 0, id.length) >>> 1 | 1;
        return new BackupSinks(
                BackupSinks.named(job, client.map().catalog().tables(), cluster, manifest.epoch()),
                (sink, keyAndRow) -> OutputFileRows.read(
                        outputFile(dir, sink.output()), client.source(sink.log().name()), keyAndRow, remark));
    }

    private static void forEachRow(BackupSinks.Sink sink, Path dir, BiConsumer<byte[], byte[]> keyAndRow)
            throws IOException {
        var log = new Schema(sink.log().name(), 0, sink.log().fields());
        try (var in = new DataInputStream(
                new GZIPInputStream(Files.newInputStream(dir.resolve("sink-" + sink.output() + ".gz")), 1 << 16))) {
            for (int length; (length = in.readInt()) != END; )
                new RowPage(log, in.readNBytes(length)).forEach((key, row) -> keyAndRow.accept(key, row.packed()));
        }
    }
}
