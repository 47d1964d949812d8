package io.tidetable.tools.backup;

import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.input.Spool;
import io.tidetable.tools.input.StreamWriter;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Packed;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.catalog.Deadlines;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.catalog.Predecessor;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.codec.Varint;
import io.tidetable.wire.kind.TableKind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * What a Kafka sink may not have written yet. Only the brokers know how far it got, and they may be down, so a backup has
 * the whole log of each output that has a sink. A restore loads it as that of a {@link Predecessor}.
 */
public record BackupSinks(List<Sink> sinks, LogRows rows) {
    /** @param writer the cluster that was backed up */
    public record Sink(String output, Catalog.Table log, Predecessor writer) {}

    /** Gives the keys and rows of a sink's log. */
    public interface LogRows {
        void forEach(Sink sink, BiConsumer<byte[], byte[]> keyAndRow) throws IOException;
    }

    /** The job's sinks whose logs are among those tables. */
    public static List<Sink> named(JobSpec job, List<Catalog.Table> tables, long cluster, long epoch) {
        List<Sink> sinks = new ArrayList<>();
        for (Catalog.Table log : tables) {
            if (!(log.kind() instanceof TableKind.Log(String output))) continue;
            SinkState.topicOf(output, job)
                    .ifPresent(topic -> sinks.add(new Sink(output, log, new Predecessor(cluster, 0, epoch, topic))));
        }
        return sinks;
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
    public interface Loader {
        void addTo(StreamWriter writer, long deadline) throws IOException;
    }

    /** Commits rows of a log that are kept for its time from now on. */
    public static void load(
            Tidetable client, Catalog.Table log, String streamPrefix, LongSupplier batchMillis, Loader rows)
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

    /** In the form of {@link Deadlines}. */
    public static void add(StreamWriter writer, String key, long deadline, byte[] row) {
        byte[] name = key.getBytes(StandardCharsets.US_ASCII);
        byte[] event = new byte[2 * Varint.varintSize(-1) + name.length + row.length];
        int end = Packed.putVarint(event, 0, name.length);
        System.arraycopy(name, 0, event, end, name.length);
        end = Packed.putVarint(event, end + name.length, Packed.zigzag(deadline));
        System.arraycopy(row, 0, event, end, row.length);
        writer.add(event, 0, end + row.length);
    }
}
