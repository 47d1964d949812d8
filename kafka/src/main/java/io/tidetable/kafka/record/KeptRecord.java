package io.tidetable.kafka.record;

import io.tidetable.wire.Limits;
import io.tidetable.wire.codec.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka record as its dead letter keeps it, so that it can be decoded again after a fix. This is a stored format.
 *
 * @param whole false if the record was too large: only the start of its value is kept then
 */
public record KeptRecord(
        String topic,
        int partition,
        long offset,
        long timestamp,
        Data key,
        List<Header> headers,
        Data value,
        boolean whole) {
    public static final Codec<KeptRecord> CODEC = Codec.of(KeptRecord.class);

    /** Room is left for the cause. */
    private static final int MAX_BYTES = Limits.EVENT_BYTES - (16 << 10);

    private static final int START_BYTES = 64 << 10;

    /** Kafka tells absent bytes from empty ones. */
    public record Data(boolean present, byte[] bytes) {
        private static Data of(@Nullable ByteBuffer buffer, int mostBytes) {
            byte[] bytes = new byte[buffer == null ? 0 : Math.min(buffer.remaining(), mostBytes)];
            if (buffer != null) buffer.get(buffer.position(), bytes);
            return new Data(buffer != null, bytes);
        }

        private @Nullable ByteBuffer buffer() {
            return present ? ByteBuffer.wrap(bytes) : null;
        }
    }

    public record Header(String name, Data value) {}

    static KeptRecord of(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        List<Header> headers = new ArrayList<>();
        record.headers()
                .forEach(header -> headers.add(new Header(
                        header.key(),
                        Data.of(header.value() == null ? null : ByteBuffer.wrap(header.value()), MAX_BYTES))));
        KeptRecord all =
                of(record, Data.of(record.key(), MAX_BYTES), headers, Data.of(record.value(), MAX_BYTES), true);
        return CODEC.size(all) <= MAX_BYTES && !InflatedRecords.isCutShort(record)
                ? all
                : of(
                        record,
                        Data.of(record.key(), START_BYTES),
                        List.of(),
                        Data.of(record.value(), START_BYTES),
                        false);
    }

    private static KeptRecord of(
            ConsumerRecord<?, ?> record, Data key, List<Header> headers, Data value, boolean whole) {
        return new KeptRecord(
                record.topic(), record.partition(), record.offset(), record.timestamp(), key, headers, value, whole);
    }

    ConsumerRecord<ByteBuffer, ByteBuffer> toRecord() {
        var all = new RecordHeaders();
        for (Header header : headers) all.add(header.name, header.value.present ? header.value.bytes : null);
        return new ConsumerRecord<>(
                topic,
                partition,
                offset,
                timestamp,
                TimestampType.NO_TIMESTAMP_TYPE,
                key.bytes.length,
                value.bytes.length,
                key.buffer(),
                value.buffer(),
                all,
                Optional.empty());
    }
}
