package io.tidetable.kafka;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.json.EventJson;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Rejected;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Turns each record into exactly one event, or into one dead letter that says where it came from (R5). One thread. */
final class RecordDecoder {
    private static final int KEPT_BYTES = 64 << 10;

    private final EventBatch batch;
    private final FieldCensus fields;
    private final EventJson json;

    RecordDecoder(Schema source, FieldCensus fields) {
        this.batch = new EventBatch(source);
        this.fields = fields;
        // Topics are shared, and tend to carry more than one job needs.
        json = EventJson.ignoringUnknown(name -> fields.onUnread(name, batch));
    }

    /** What has been added since the last {@link #clear}. */
    EventBatch batch() {
        return batch;
    }

    void clear() {
        fields.count(batch);
        batch.clear();
    }

    /** A dead letter that stands for no record, so that a gap in the input stays on show until an operator removes it. */
    void addGap(String cause) {
        addLetter(cause, new byte[0]);
    }

    void add(ConsumerRecord<?, ByteBuffer> record) {
        ByteBuffer value = record.value();
        if (value == null) {
            reject(record, "the record has no value", new byte[0]);
            return;
        }
        int from = value.arrayOffset() + value.position();
        try {
            if (takesRawValue(batch.source()))
                batch.setBytes(0, value.array(), from, value.remaining()).endEvent();
            else json.add(value.array(), from, from + value.remaining(), batch);
        } catch (RefusedException e) {
            batch.discardEvent();
            byte[] kept = Arrays.copyOfRange(value.array(), from, from + Math.min(value.remaining(), KEPT_BYTES));
            reject(record, String.valueOf(e.getMessage()), kept);
        }
    }

    private static boolean takesRawValue(Schema source) {
        return source.fields().size() == 1 && source.fields().getFirst().type() == FieldType.BYTES;
    }

    private void reject(ConsumerRecord<?, ?> record, String cause, byte[] input) {
        String where = "topic " + record.topic() + ", partition " + record.partition() + ", offset " + record.offset();
        String why = cause.substring(0, Math.min(cause.length(), KEPT_BYTES));
        addLetter(where + ": " + why, input);
    }

    private void addLetter(String cause, byte[] input) {
        byte[] packed = new Rejected(cause, input).pack();
        batch.addPacked(packed, 0, packed.length);
    }
}
