package io.tidetable.kafka.sink;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.OutputSlices;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.scan.OutputShard;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.Reply;
import io.tidetable.wire.catalog.OutputFields;
import io.tidetable.wire.catalog.Predecessor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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
    /** Ends the cause of a letter that is made for one of {@link #refusedSinceBackup}. */
    static final String SENT_AFTER_BACKUP = "the cluster that was backed up sent it after the backup";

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
    Optional<OutputCursor> handedOver(String topic, BiFunction<Predecessor, String, Optional<SinkProgress>> committed) {
        return handover(topic, committed).map(Handover::cursor);
    }

    /** Whether that sink, or the sink of another restore, has written a record that the backup lacks. */
    boolean wentPastBackup(String topic, BiFunction<Predecessor, String, Optional<SinkProgress>> committed) {
        return handover(topic, committed).filter(Handover::isPastBackup).isPresent();
    }

    /**
     * The backup's records that became dead letters of that sink only after the backup, each alone on a page. Its cursor has passed them.
     * An older letter is left out even if the backup lacks it, since an operator or an erasure has then deleted it.
     *
     * @param letters gives this cluster's dead letters
     */
    List<OutputPage> refusedSinceBackup(
            String topic,
            BiFunction<Predecessor, String, Optional<SinkProgress>> committed,
            Supplier<List<SinkResends.Letter>> letters) {
        Handover handover = handover(topic, committed).orElse(null);
        if (handover == null) return List.of();
        List<RefusedRecord> before = handover.refused(letterEpoch -> letterEpoch <= handover.backupEpoch);
        List<RefusedRecord> since = handover.refused(letterEpoch -> letterEpoch > handover.backupEpoch);
        if (since.isEmpty()) return List.of();
        // Equal records are told apart only by their count. A letter that an older refusal accounts for stands for no
        // newer one.
        List<RefusedRecord> unclaimed = new ArrayList<>(before), kept = new ArrayList<>();
        for (SinkResends.Letter letter : letters.get())
            if (letter.cause().endsWith(SENT_AFTER_BACKUP) || !unclaimed.remove(letter.record()))
                kept.add(letter.record());
        List<OutputPage> found = new ArrayList<>();
        for (long epoch : since.stream().map(RefusedRecord::epoch).distinct().toList())
            for (Predecessor each : predecessors)
                found.addAll(find(
                        each, epoch, record -> !before.remove(record) && since.remove(record) && !kept.remove(record)));
        return found;
    }

    private List<OutputPage> find(Predecessor in, long epoch, Predicate<RefusedRecord> wanted) {
        List<OutputPage> found = new ArrayList<>();
        OutputCursor cursor = bound(OutputCursor.fromEpoch(epoch), in.cluster());
        while (epoch <= in.epoch() && cursor.cluster() == in.cluster() && cursor.completeEpoch() < epoch) {
            OutputPage page = read(cursor, OutputPage.MOST_RECORDS);
            for (int i = 0; i < page.records().size(); i++) {
                OutputRecord record = page.records().get(i);
                if (record.epoch() == epoch && wanted.test(RefusedRecord.of(record)))
                    found.add(new OutputPage(
                            List.of(record), Optional.empty(), page.first(i + 1).next(), 0, false));
            }
            cursor = page.next();
        }
        return found;
    }

    /** @param backupEpoch of the cluster whose sink has passed those records */
    private record Handover(OutputCursor cursor, boolean isPastBackup, List<PassedRecord> passed, long backupEpoch) {
        List<RefusedRecord> refused(LongPredicate letterEpoch) {
            return passed.stream()
                    .filter(each -> letterEpoch.test(each.letterEpoch()))
                    .map(PassedRecord::record)
                    .collect(Collectors.toCollection(ArrayList::new));
        }
    }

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
                        new Handover(cursor, isTheirTopic && isPastBackup(cursor), found.refused(), each.epoch()));
            // A cluster that was restored from that predecessor has gone on to records of its own.
            boolean repeats =
                    cursor.cluster() != cluster && committed.apply(each, topic).isPresent();
            return Optional.of(new Handover(firstAfter(place), repeats, List.of(), each.epoch()));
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
