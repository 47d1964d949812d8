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

/** Turns each record into exactly one event, or into one dead letter that says where it came from (R5). */
final class RecordDecoder {
    private static final int KEPT_BYTES = 64 << 10;

    /** Topics are shared, and tend to carry more than one job needs. */
    private static final EventJson JSON = EventJson.ignoringUnknown(field -> {});

    private RecordDecoder() {}

    static void add(ConsumerRecord<?, ByteBuffer> record, EventBatch batch) {
        ByteBuffer value = record.value();
        if (value == null) {
            reject(record, "the record has no value", new byte[0], batch);
            return;
        }
        int from = value.arrayOffset() + value.position();
        try {
            if (takesRawValue(batch.source()))
                batch.setBytes(0, value.array(), from, value.remaining()).endEvent();
            else JSON.add(value.array(), from, from + value.remaining(), batch);
        } catch (RefusedException e) {
            batch.discardEvent();
            byte[] kept = Arrays.copyOfRange(value.array(), from, from + Math.min(value.remaining(), KEPT_BYTES));
            reject(record, String.valueOf(e.getMessage()), kept, batch);
        }
    }

    private static boolean takesRawValue(Schema source) {
        return source.fields().size() == 1 && source.fields().getFirst().type() == FieldType.BYTES;
    }

    private static void reject(ConsumerRecord<?, ?> record, String cause, byte[] input, EventBatch batch) {
        String where = "topic " + record.topic() + ", partition " + record.partition() + ", offset " + record.offset();
        String why = cause.substring(0, Math.min(cause.length(), KEPT_BYTES));
        byte[] packed = new Rejected(where + ": " + why, input).pack();
        batch.addPacked(packed, 0, packed.length);
    }
}
