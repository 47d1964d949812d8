package io.tidetable.tools.deadletter;

import io.tidetable.client.Row;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.UnknownNameException;
import io.tidetable.kafka.record.KeptRecord;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.UnnamedChanges;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.frame.Resent;
import io.tidetable.wire.kind.SourceKind;
import io.tidetable.wire.kind.StreamKind;
import io.tidetable.wire.upgrade.ReleasedBatch;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * A row of the dead-letter table.
 *
 * @param identity its key: its partition, its epoch, a count and, unless 0.1.0 made it, its time, joined by dashes
 * @param source the source that takes the record again, at the stage where it failed
 */
public record DeadLetter(
        ByteBuffer identity,
        LetterPlace place,
        long timeMillis,
        String stage,
        String source,
        String cause,
        byte[] record) {
    public static final Comparator<DeadLetter> OLDEST_FIRST = Comparator.comparingLong(DeadLetter::timeMillis)
            .thenComparing(DeadLetter::place, LetterPlace.ORDER)
            .thenComparing(DeadLetter::identity);

    /** For letters of one cluster. One that has failed again goes where its record first failed, if that is known. */
    public static final Comparator<DeadLetter> BY_FIRST_FAILURE =
            Comparator.comparingLong(DeadLetter::firstEpoch).thenComparing(OLDEST_FIRST);

    private static final int SCAN_THREADS = 8;

    /** Visits those of one stage, or all, one at a time. */
    public static void scan(Snapshot snapshot, @Nullable String stage, Consumer<DeadLetter> visitor) {
        Object lock = new Object();
        snapshot.scan(
                Catalog.DEAD_LETTERS,
                SCAN_THREADS,
                page -> page.forEach((key, row) -> {
                    String failed = row.getString("stage");
                    var place = LetterPlace.of(new String(key, StandardCharsets.UTF_8), failed, row.getString("cause"));
                    String source = row.getString("source");
                    DeadLetter letter = new DeadLetter(
                            ByteBuffer.wrap(key),
                            place,
                            row.getLong("time"),
                            failed,
                            source.isEmpty()
                                    ? UnnamedChanges.source(snapshot.catalog(), failed, place.epoch())
                                            .orElse("")
                                    : source,
                            row.getString("cause"),
                            row.getBytes("record"));
                    synchronized (lock) {
                        if (stage == null || stage.equals(letter.stage)) visitor.accept(letter);
                    }
                }));
    }

    @SuppressWarnings("ByteBufferBackingArray")
    public // It wraps the whole of its array.
    String key() {
        return new String(identity.array(), StandardCharsets.UTF_8);
    }

    private long firstEpoch() {
        long first = Resent.failedEpoch(key());
        return first == 0 ? place.epoch() : first;
    }

    /**
     * The stream of a read task's letter, if its place among its epoch's other streams is not known. Pipelined posts are folded in their
     * own order, while Kafka's partitions have none to keep. Otherwise empty.
     */
    public String unorderedStream() {
        return StreamKind.of(place.stream()).isKafka() ? "" : place.stream();
    }

    /** Whether it holds a {@link KeptRecord}, and not a packed event. */
    public boolean undecoded() {
        return SourceKind.of(source) instanceof SourceKind.Undecoded;
    }

    /** The name of the source to which it is sent again. */
    public String taker() {
        return SourceKind.of(source) instanceof SourceKind.Undecoded(String taker) ? taker : source;
    }

    /** Its stage and record, as this release would have written them. */
    public ReleasedBatch.Letter held() {
        return ReleasedBatch.letter(stage, source, place.stream(), record);
    }

    /** The record is given by its fields if it can be decoded, and otherwise as its bytes. */
    public ObjectNode toJson(Tidetable client) {
        ObjectNode json = JsonObjects.object()
                .put("key", key())
                .put("time", Instant.ofEpochMilli(timeMillis).toString())
                .put("stage", stage)
                .put("cause", cause);
        // Neither a bundle nor a row with its deadline is packed by the fields of its source.
        if (Resent.isReading(stage) && !held().stage().equals(Resent.READING)) return json.put("record_base64", record);
        try {
            if (undecoded()) return json.set("record", toJson(KeptRecord.CODEC.decode(record)));
            return json.putRawValue("record", new RawValue(new Row(client.ownSource(source), record).toString()));
        } catch (MalformedException | UnknownNameException e) {
            return json.put("record_base64", record);
        }
    }

    private static ObjectNode toJson(KeptRecord kept) {
        ObjectNode json = JsonObjects.object().put("timestamp", kept.timestamp());
        put(json, "key", kept.key());
        for (KeptRecord.Header header : kept.headers())
            put(json.withObjectProperty("headers"), header.name(), header.value());
        put(json, "value", kept.value());
        return json;
    }

    private static void put(ObjectNode json, String name, KeptRecord.Data data) {
        String text = new String(data.bytes(), StandardCharsets.UTF_8);
        if (!data.present()) json.putNull(name);
        else if (Arrays.equals(text.getBytes(StandardCharsets.UTF_8), data.bytes())) json.put(name, text);
        else json.put(name + "_base64", data.bytes());
    }
}
