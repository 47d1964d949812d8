package io.tidetable.kafka.common;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Times;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * A source's field that is filled from a record's key, timestamp or the like, and not from its value.
 *
 * @param number the field's place in the source
 * @param header the header's name, or empty
 * @param unit that of a timestamp
 */
public record RecordPart(int number, Kind kind, String header, TimeUnit unit) {
    enum Kind {
        KEY(null),
        HEADER(null),
        TOPIC(null),
        TIMESTAMP(FieldType.INTEGER),
        PARTITION(FieldType.INTEGER),
        OFFSET(FieldType.INTEGER),
        /** Whether the record has no value. */
        TOMBSTONE(FieldType.BOOLEAN);

        /** Null if any type will do. */
        private final @Nullable FieldType type;

        Kind(@Nullable FieldType type) {
            this.type = type;
        }

        private String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** @throws IllegalArgumentException with the cause */
    static RecordPart parse(Catalog.Source source, String field, String text) {
        int number = source.fields().stream().map(Catalog.Field::name).toList().indexOf(field);
        if (number < 0) throw new IllegalArgumentException("field." + field + " names no field of the source");
        String[] words = text.split(":", 2);
        Kind kind = Arrays.stream(Kind.values())
                .filter(each -> each.label().equals(words[0]) && (each == Kind.HEADER) == (words.length == 2))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("field." + field
                        + " is key, timestamp, header:NAME, topic, partition, offset or tombstone; not '" + text
                        + "'"));
        if (kind.type != null && kind.type != source.fields().get(number).type())
            throw new IllegalArgumentException("field '" + field + "' must be of type "
                    + kind.type.name().toLowerCase(Locale.ROOT) + " to take the " + text);
        return new RecordPart(number, kind, words.length == 2 ? words[1] : "", TimeUnit.of(Times.unitOf(field)));
    }

    /**
     * A part that the record lacks is a field left out.
     *
     * @param deleted whether the record has no value, or null for its envelope
     */
    public void fill(ConsumerRecord<ByteBuffer, ByteBuffer> record, boolean deleted, EventBatch event) {
        switch (kind) {
            case KEY -> setFrom(record.key(), event);
            case HEADER -> {
                Header last = record.headers().lastHeader(header);
                if (last != null && last.value() != null) setFrom(ByteBuffer.wrap(last.value()), event);
            }
            case TOPIC -> event.set(number, Values.parse(field(event), record.topic()));
            case TIMESTAMP -> {
                if (record.timestamp() != ConsumerRecord.NO_TIMESTAMP)
                    event.setLong(number, unit.convert(record.timestamp(), TimeUnit.MILLISECONDS));
            }
            case PARTITION -> event.setLong(number, record.partition());
            case OFFSET -> event.setLong(number, record.offset());
            case TOMBSTONE -> event.setBoolean(number, deleted);
        }
    }

    /** A string or bytes field takes the bytes as they are. Any other reads them as text. */
    private void setFrom(@Nullable ByteBuffer bytes, EventBatch event) {
        if (bytes == null) return;
        Catalog.Field field = field(event);
        int from = bytes.arrayOffset() + bytes.position();
        if (field.type() == FieldType.STRING || field.type() == FieldType.BYTES)
            event.setBytes(number, bytes.array(), from, bytes.remaining());
        else
            event.set(
                    number,
                    Values.parse(field, new String(bytes.array(), from, bytes.remaining(), StandardCharsets.UTF_8)));
    }

    private Catalog.Field field(EventBatch event) {
        return event.source().fields().get(number);
    }
}
