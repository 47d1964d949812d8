package io.tidetable.kafka.record;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.kafka.common.Leniency;
import io.tidetable.kafka.common.RecordFormat;
import io.tidetable.kafka.common.RecordPart;
import io.tidetable.kafka.common.RecordShape;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.registry.RegistryValues;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.batch.KafkaEntry;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.frame.Rejected;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Turns each record into exactly one event, or into one dead letter that says where it came from (R5). One thread. */
public final class RecordDecoder {
    /** Sees the names of each value that is about to become an event. */
    public interface Watch {
        /** @throws RefusedException to make the record a dead letter */
        void see(ConsumerRecord<?, ?> record, RecordShape shape);
    }

    private static final int CAUSE_CHARS = 2048;

    /** Kafka had no timestamps before 2016. An earlier one means none, or is a count of seconds. */
    private static final long FIRST_TIMESTAMP =
            Instant.parse("2016-01-01T00:00:00Z").toEpochMilli();

    private final RecordFormat format;
    private final Watch usualWatch;
    private final int rawField;
    private final List<RecordPart> parts;
    private final boolean ignoresValue;
    private final EventBatch batch;
    private final FieldCensus fields;
    private final JsonValue json;
    private final @Nullable RegistryValues registered;
    private boolean stopsAtOversized;
    private boolean keepsTimestamps;

    /** For records that are only looked at, or that go to whichever job runs. */
    public RecordDecoder(RecordFormat format, FieldCensus fields) {
        this(format, fields, 0);
    }

    /** @param kafkaFormat the one that a job must have to get the records */
    public RecordDecoder(RecordFormat format, FieldCensus fields, long kafkaFormat) {
        this(format, fields, kafkaFormat, (_, _) -> {});
    }

    private RecordDecoder(RecordFormat format, FieldCensus fields, long kafkaFormat, Watch usualWatch) {
        this.usualWatch = usualWatch;
        this.format = format;
        this.fields = fields;
        rawField = format.rawField();
        parts = format.filledParts();
        ignoresValue = format.ignoresValue();
        batch = EventBatch.ofKafkaRecords(format.schema(), kafkaFormat);
        json = new JsonValue(format, fields, batch);
        Consumer<String> unread = path -> format.unreadName(path).ifPresent(name -> fields.onUnread(name, batch));
        registered = format.registry()
                .filter(_ -> !format.isJson())
                .map(registry -> new RegistryValues(registry, format, batch, unread))
                .orElse(null);
    }

    /** A decoder as a job with these parameters has for the source, if that reads Kafka. */
    public static Optional<RecordDecoder> of(String source, List<JobSpec.Parameter> parameters, Catalog catalog) {
        return SourceSettings.parseAll(parameters, catalog).stream()
                .filter(settings -> settings.source().name().equals(source))
                .findFirst()
                .map(settings -> new RecordDecoder(
                        settings.format(), new FieldCensus(settings.format()), 0, new NameRule(settings)));
    }

    /** From now on, adding a record that no letter can hold whole throws {@link OversizedRecord}, and adds nothing. */
    public void stopAtOversized() {
        stopsAtOversized = true;
    }

    /** For a source in event time, whose watermark takes a record's timestamp as that record's present. */
    public void keepTimestamps() {
        keepsTimestamps = true;
    }

    /** What has been added since the last {@link #clear}. */
    public EventBatch batch() {
        return batch;
    }

    public void clear() {
        fields.count(batch);
        batch.clear();
    }

    /** A dead letter that stands for no record, so that a gap in the input stays on show until an operator removes it. */
    public void addGap(String cause) {
        addLetter(cause, new byte[0]);
    }

    /** Adds a dead letter's {@link KeptRecord}. One that fails again is a new letter. */
    public void addAgain(byte[] kept) {
        try {
            KeptRecord record = KeptRecord.CODEC.decode(kept);
            if (record.whole()) add(record.toRecord());
            else reject(record, "the record was too large to keep: mend it, and produce it anew");
        } catch (MalformedException e) {
            addLetter("the letter holds no Kafka record", kept);
        }
    }

    /**
     * Whether the record became an event, and not a dead letter.
     *
     * @throws org.apache.kafka.common.KafkaException if the record must wait for the schema registry
     */
    public boolean add(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return add(record, usualWatch);
    }

    /** The same, with the watch of the record's partition. */
    public boolean add(ConsumerRecord<ByteBuffer, ByteBuffer> record, Watch watch) {
        boolean dated = keepsTimestamps && record.timestamp() >= FIRST_TIMESTAMP;
        batch.setStamp(dated ? record.timestamp() : KafkaEntry.NO_STAMP);
        try {
            decode(record, shape -> watch.see(record, shape));
            return true;
        } catch (RefusedException e) {
            batch.discardEvent();
            KeptRecord kept = KeptRecord.of(record);
            if (stopsAtOversized && !kept.whole()) throw oversized(kept, String.valueOf(e.getMessage()));
            reject(kept, String.valueOf(e.getMessage()));
            return false;
        }
    }

    private void decode(ConsumerRecord<ByteBuffer, ByteBuffer> record, Consumer<RecordShape> admit) {
        if (InflatedRecords.isCutShort(record)) throw RefusedException.invalid(InflatedRecords.CUT_SHORT);
        ByteBuffer value = record.value();
        boolean deleted = value == null;
        if (deleted) requireTombstones("the record has no value");
        if (value != null && !ignoresValue) {
            int from = value.arrayOffset() + value.position();
            if (registered != null) {
                deleted = registered.read(value, record.headers());
                if (!deleted) admit.accept(registered.shape());
            } else if (rawField >= 0) {
                batch.setBytes(rawField, value.array(), from, value.remaining());
            } else {
                json.add(value, record.headers(), (event, isNull) -> fillParts(record, isNull, event), admit);
                return;
            }
        }
        fillParts(record, deleted, batch);
        batch.endEvent();
    }

    private void requireTombstones(String what) {
        if (!format.takesTombstones())
            throw RefusedException.invalid(
                    what + ". To take such records, give the source a bool field, and deploy with "
                            + format.parameter(RecordFormat.FIELD_PREFIX) + "NAME=tombstone");
    }

    private void fillParts(ConsumerRecord<ByteBuffer, ByteBuffer> record, boolean deleted, EventBatch event) {
        if (deleted) requireTombstones("the record's envelope is null, as in Debezium's deletes");
        for (RecordPart part : parts) part.fill(record, deleted, event);
    }

    /** How the cause of a record's dead letter starts. */
    public static String placeOf(String topic, int partition) {
        return "topic " + topic + ", partition " + partition + ", offset ";
    }

    private void reject(KeptRecord record, String cause) {
        addLetter(placed(record, cause), KeptRecord.CODEC.encode(record));
    }

    private OversizedRecord oversized(KeptRecord record, String cause) {
        return new OversizedRecord(placed(record, cause)
                + ". No dead letter can hold so large a record, so the partition waits there. Mend the job, or give such"
                + " records up: deploy with " + format.parameter(Leniency.OVERSIZED) + "=skip");
    }

    private static String placed(KeptRecord record, String cause) {
        String where = placeOf(record.topic(), record.partition()) + record.offset();
        return where + ": " + cause.substring(0, Math.min(cause.length(), CAUSE_CHARS));
    }

    private void addLetter(String cause, byte[] input) {
        batch.setStamp(KafkaEntry.NO_STAMP);
        byte[] packed = new Rejected(cause, input).toEntry();
        batch.addPacked(packed, 0, packed.length);
    }
}
