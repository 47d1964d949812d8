package io.tidetable.tools.backup;

import io.tidetable.client.ProducerOptions;
import io.tidetable.client.RowPage;
import io.tidetable.client.Schema;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.storage.io.Durably;
import io.tidetable.tools.backup.upgrade.OutputFileRows;
import io.tidetable.tools.input.Spool;
import io.tidetable.tools.input.StreamWriter;
import io.tidetable.wire.BatchKind;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.catalog.Deadlines;
import io.tidetable.wire.catalog.Predecessor;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.codec.Varint;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a Kafka sink may not have written yet. Only the brokers know how far it got, and they may be down, so a backup has
 * the whole log of each output that has a sink. A restore loads it as that of a {@link Predecessor}.
 */
public record BackupSinks(List<Sink> sinks, LogRows rows) {
    private static final String FILE = "sinks.json";
    private static final int FORMAT = 1;
    private static final int SCAN_THREADS = 4;
    private static final int END = -1;

    /** @param writer the cluster that was backed up */
    record Sink(String output, Catalog.Table log, Predecessor writer) {

        /** Gzipped {@link RowPage}s, each after its length. */
        Path file(Path dir) {
            return dir.resolve("sink-" + output + ".gz");
        }
    }

    /** Gives the keys and rows of a sink's log. */
    interface LogRows {
        void forEach(Sink sink, BiConsumer<byte[], byte[]> keyAndRow) throws IOException;
    }

    private record Saved(int format, List<Sink> sinks) {}

    public static void write(long cluster, Snapshot snapshot, JobSpec job, Path dir) throws IOException {
        List<Sink> sinks = named(job, snapshot.catalog(), cluster, snapshot.epoch());
        for (Sink sink : sinks) copy(snapshot, sink, dir);
        if (!sinks.isEmpty())
            BackupManifest.writeDurably(
                    dir.resolve(FILE), JsonMapper.shared().writeValueAsBytes(new Saved(FORMAT, sinks)));
    }

    private static List<Sink> named(JobSpec job, Catalog catalog, long cluster, long epoch) {
        List<Sink> sinks = new ArrayList<>();
        for (String output : Outputs.names(catalog)) {
            Catalog.Table log = catalog.tables().get(catalog.tableIndex(Outputs.PREFIX + output));
            SinkState.topicOf(output, job)
                    .ifPresent(topic -> sinks.add(new Sink(output, log, new Predecessor(cluster, 0, epoch, topic))));
        }
        return sinks;
    }

    private static void copy(Snapshot snapshot, Sink sink, Path dir) throws IOException {
        // Only its owner can read a temporary file, and the records may be personal.
        Path partial = Files.createTempFile(dir, "sink-", ".partial");
        try {
            try (var out = new DataOutputStream(new GZIPOutputStream(Files.newOutputStream(partial), 1 << 16))) {
                snapshot.scan(sink.log.name(), SCAN_THREADS, page -> append(out, page.bytes()));
                out.writeInt(END);
            }
            Durably.replace(sink.file(dir), partial);
        } finally {
            Files.deleteIfExists(partial);
        }
    }

    private static void append(DataOutputStream out, byte[] page) {
        try {
            synchronized (out) {
                out.writeInt(page.length);
                out.write(page);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The manifest has checked these files, if it lists them. Backups of 0.5.0 and before have none. */
    public static BackupSinks read(Path dir) throws IOException {
        Path file = dir.resolve(FILE);
        LogRows rows = (sink, keyAndRow) -> forEachRow(sink, dir, keyAndRow);
        if (!Files.exists(file)) return new BackupSinks(List.of(), rows);
        var json = JsonMapper.shared().readTree(file);
        if (json.path("format").asInt(0) != FORMAT)
            throw new IOException(file + " has a format that this version cannot read");
        return new BackupSinks(JsonMapper.shared().treeToValue(json, Saved.class).sinks, rows);
    }

    /**
     * For such a backup, once its job is deployed. It does not name its cluster, so an id is made from its own, and the brokers
     * have a cursor under that only if the backup has been restored before.
     */
    public static BackupSinks ofOutputFiles(
            Path dir, BackupManifest manifest, JobSpec job, Tidetable client, Consumer<String> remark) {
        byte[] id = manifest.id().getBytes(StandardCharsets.UTF_8);
        long cluster = Partitioning.hash(id, 0, id.length) >>> 1 | 1;
        return new BackupSinks(
                named(job, client.map().catalog(), cluster, manifest.epoch()),
                (sink, keyAndRow) -> OutputFileRows.read(
                        BackupOutputs.file(dir, sink.output), client.source(sink.log.name()), keyAndRow, remark));
    }

    /** The job need not declare those logs, since a sink may outlive its output. */
    public Catalog withLogs(Catalog backup) {
        return backup.withSchemas(
                Stream.concat(backup.tables().stream(), sinks.stream().map(Sink::log))
                        .toList(),
                backup.sources());
    }

    /**
     * Records are kept for their output's time from now on, and then until the sink has written them. A shard's
     * chunks must not expire out of order, so each run of a restore sends them all anew, with one deadline.
     */
    public void restore(Tidetable client, String streamPrefix, LongSupplier batchMillis) throws IOException {
        for (Sink sink : sinks)
            load(client, sink.log, streamPrefix, batchMillis, (writer, deadline) -> load(sink, deadline, writer));
    }

    /** Adds rows of a log. */
    interface Loader {
        void addTo(StreamWriter writer, long deadline) throws IOException;
    }

    /** Commits rows of a log that are kept for its time from now on. */
    static void load(Tidetable client, Catalog.Table log, String streamPrefix, LongSupplier batchMillis, Loader rows)
            throws IOException {
        long now = batchMillis.getAsLong();
        var options = ProducerOptions.of(Catalog.IMPORT_PREFIX + log.name()).withStream(streamPrefix + "-" + now, 0);
        try (var writer = new StreamWriter(client, options, BatchKind.DATED_ROWS, Spool.BATCH_BYTES)) {
            rows.addTo(writer, now + Math.min(log.expiryMillis(), Long.MAX_VALUE - now));
            writer.send();
            writer.awaitCommitted();
        }
    }

    private void load(Sink sink, long deadline, StreamWriter writer) throws IOException {
        List<Predecessor> predecessors = new ArrayList<>();
        Map<Long, Long> oldestEpochs = new HashMap<>();
        rows.forEach(sink, (key, row) -> {
            String name = new String(key, StandardCharsets.US_ASCII);
            if (name.equals(Outputs.GAP_KEY)) return;
            if (name.equals(Predecessor.LIST_KEY)) {
                predecessors.addAll(Predecessor.list(row));
                return;
            }
            String inherited = name.contains(":") ? name : sink.writer.key(key);
            boolean isHead = !name.contains("/");
            if (!isHead)
                oldestEpochs.merge(
                        Predecessor.clusterOf(inherited), Outputs.Chunk.of(row).epoch(), Math::min);
            add(writer, inherited, isHead ? Deadlines.NEVER : deadline, row);
        });
        predecessors.add(sink.writer);
        predecessors.replaceAll(each -> new Predecessor(
                each.cluster(), oldestEpochs.getOrDefault(each.cluster(), 0L), each.epoch(), each.topic()));
        // Last, so that a sink never finds a part of the rows.
        add(writer, Predecessor.LIST_KEY, Deadlines.NEVER, Predecessor.row(predecessors));
    }

    private static void forEachRow(Sink sink, Path dir, BiConsumer<byte[], byte[]> keyAndRow) throws IOException {
        var log = new Schema(sink.log.name(), 0, sink.log.fields());
        try (var in = new DataInputStream(new GZIPInputStream(Files.newInputStream(sink.file(dir)), 1 << 16))) {
            for (int length; (length = in.readInt()) != END; )
                new RowPage(log, in.readNBytes(length)).forEach((key, row) -> keyAndRow.accept(key, row.packed()));
        }
    }

    /** In the form of {@link Deadlines}. */
    static void add(StreamWriter writer, String key, long deadline, byte[] row) {
        byte[] name = key.getBytes(StandardCharsets.US_ASCII);
        byte[] event = new byte[2 * Varint.varintSize(-1) + name.length + row.length];
        int end = Packed.putVarint(event, 0, name.length);
        System.arraycopy(name, 0, event, end, name.length);
        end = Packed.putVarint(event, end + name.length, Packed.zigzag(deadline));
        System.arraycopy(row, 0, event, end, row.length);
        writer.add(event, 0, end + row.length);
    }
}
