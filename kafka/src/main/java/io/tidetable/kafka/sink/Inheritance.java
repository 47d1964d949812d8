package io.tidetable.kafka.sink;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputSlices;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.scan.OutputShard;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.catalog.OutputFields;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.catalog.Predecessor;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records that an output's {@link Predecessor}s kept when they were backed up. They have their old numbers, so a cursor of
 * a predecessor's sink says exactly which of them are in Kafka. A sink reads on from there, and then turns to the next
 * cluster's records, and at last to its own cluster's. The calls block.
 *
 * @param cluster this cluster
 * @param output its number is that of its table
 * @param rows gives the log's packed row of a key, or null
 */
record Inheritance(
        long cluster, Schema output, List<Predecessor> predecessors, Function<String, byte @Nullable []> rows) {
    private static final int SLICE_BYTES = 256 << 10;

    static Inheritance of(Tidetable cluster, String name) {
        String log = Outputs.PREFIX + name;
        Session session = cluster.session();
        // At an epoch before the restore, there would seem to be nothing.
        Futures.await(session.catchUpAsync());
        Function<String, byte @Nullable []> rows = key -> {
            Row row = session.get(log, key).row();
            return row == null ? null : row.packed();
        };
        byte[] list = rows.apply(Predecessor.LIST_KEY);
        Catalog catalog = cluster.map().catalog();
        Catalog.Source source = catalog.sources().get(catalog.sourceIndex(log));
        // These records have another cluster's epochs.
        var output = new Schema(log, catalog.tableIndex(log), source.fields())
                .with(Schema.Dropped.in(OutputFields.undated(catalog), source));
        return new Inheritance(
                cluster.map().cluster(), output, list == null ? List.of() : Predecessor.list(list), rows);
    }

    /** The cluster whose backup this one was restored from, or 0. */
    long restoredFrom() {
        return before(predecessors.size());
    }

    /** The cluster before the predecessor at that place in the list, or 0. */
    long before(int place) {
        return place == 0 ? 0 : predecessors.get(place - 1).cluster();
    }

    /**
     * Where the newest predecessor's sink stood that the brokers know of. One that never wrote leaves that to the one before,
     * and so does one whose cursor is from before its own restore.
     *
     * @param topic this sink's. Another restore of the same backup may have written to it, and has then left a cursor for it.
     * @param committed asks the brokers for a predecessor's cursor for a topic
     */
    Optional<SinkProgress> handedOver(String topic, BiFunction<Predecessor, String, Optional<SinkProgress>> committed) {
        return handover(topic, committed).map(Handover::progress);
    }

    /** Whether that sink, or the sink of another restore, has written a record that the backup lacks. */
    boolean wentPastBackup(String topic, BiFunction<Predecessor, String, Optional<SinkProgress>> committed) {
        return handover(topic, committed).filter(Handover::isPastBackup).isPresent();
    }

    private record Handover(SinkProgress progress, boolean isPastBackup) {}

    private Optional<Handover> handover(
            String topic, BiFunction<Predecessor, String, Optional<SinkProgress>> committed) {
        boolean isTheirTopic =
                predecessors.stream().anyMatch(each -> each.topic().equals(topic));
        for (int place = predecessors.size() - 1; place >= 0; place--) {
            Predecessor each = predecessors.get(place);
            long restoredFrom = before(place);
            SinkProgress found = Stream.of(topic, each.topic())
                    .distinct()
                    .flatMap(name -> committed.apply(each, name).stream())
                    .filter(progress -> progress.restoredFrom() == restoredFrom)
                    .findFirst()
                    .orElse(null);
            if (found == null) continue;
            OutputCursor cursor =
                    found.cursor().cluster() == 0 ? bound(found.cursor(), each.cluster()) : found.cursor();
            if (covers(cursor))
                return Optional.of(
                        new Handover(found.movedTo(cursor, restoredFrom()), isTheirTopic && isPastBackup(cursor)));
            // A cluster that was restored from that predecessor has gone on to records of its own.
            boolean repeats =
                    cursor.cluster() != cluster && committed.apply(each, topic).isPresent();
            return Optional.of(new Handover(found.movedTo(firstAfter(place), restoredFrom()), repeats));
        }
        return Optional.empty();
    }

    /** Whether the cursor is in a predecessor's records. */
    boolean covers(OutputCursor cursor) {
        return predecessors.stream().anyMatch(each -> each.cluster() == cursor.cluster());
    }

    /** Whether a predecessor's cursor has passed a record that its backup lacks. */
    boolean isPastBackup(OutputCursor cursor) {
        return predecessors.stream()
                .filter(each -> each.cluster() == cursor.cluster())
                .anyMatch(each -> IntStream.range(0, Outputs.SHARDS)
                        .anyMatch(shard -> cursor.offset(shard)
                                > slice(each, shard, cursor, 1).end()));
    }

    /** Before the first record that the restore loaded, if it loaded any. */
    Optional<OutputCursor> oldest() {
        return predecessors.stream()
                .filter(each -> each.oldestEpoch() > 0)
                .map(this::oldestOf)
                .findFirst();
    }

    OutputCursor oldestOf(Predecessor predecessor) {
        OutputCursor first = OutputCursor.fromEpoch(predecessor.oldestEpoch());
        return bound(predecessor.equals(predecessors.getFirst()) ? first : afterRestored(first), predecessor.cluster());
    }

    /** A start among this cluster's records. Those that a restore has loaded for followers are a predecessor's too, so they are left out. */
    OutputCursor ownStart(OutputCursor unused) {
        return predecessors.isEmpty() ? unused : afterRestored(unused);
    }

    private static OutputCursor afterRestored(OutputCursor unused) {
        return unused.fromEpoch() > Outputs.RESTORED_EPOCH ? unused : OutputCursor.afterRestored();
    }

    /** What follows a predecessor's cursor. After its last record comes an empty page, which leads to its successor's first. */
    OutputPage read(OutputCursor cursor, int limit) {
        int place = predecessors.stream().map(Predecessor::cluster).toList().indexOf(cursor.cluster());
        if (place < 0)
            throw new IllegalStateException(
                    "the brokers have a cursor of a cluster that this one was not restored from");
        List<Reply.OutputSlice> slices = IntStream.range(0, Outputs.SHARDS)
                .mapToObj(shard -> slice(predecessors.get(place), shard, cursor, limit))
                .toList();
        OutputPage page = new OutputSlices(cursor.cluster(), output, cursor, slices).page(limit);
        if (!page.records().isEmpty() || page.missed().isPresent()) return page;
        return new OutputPage(List.of(), Optional.empty(), firstAfter(place), 0, false);
    }

    /** Before the first record of the cluster that follows the predecessor at that place. */
    OutputCursor firstAfter(int place) {
        return bound(
                OutputCursor.afterRestored(),
                place + 1 < predecessors.size() ? predecessors.get(place + 1).cluster() : cluster);
    }

    private Reply.OutputSlice slice(Predecessor from, int shard, OutputCursor cursor, int limit) {
        OutputShard.Slice slice = new OutputShard(
                        key -> rows.apply(from.key(key)), shard, new CommittedEpoch(from.epoch(), 0))
                .read(cursor.fromEpoch(), cursor.offset(shard), Math.ceilDiv(limit, Outputs.SHARDS), SLICE_BYTES);
        return new Reply.OutputSlice(
                0,
                from.epoch(),
                false,
                0,
                slice.complete(),
                slice.first(),
                slice.end(),
                slice.lostThrough(),
                slice.batches());
    }

    private OutputCursor bound(OutputCursor unused, long toCluster) {
        long[] offsets =
                IntStream.range(0, Outputs.SHARDS).mapToLong(unused::offset).toArray();
        return unused.movedTo(toCluster, output.number(), unused.completeEpoch(), offsets);
    }
}
