package io.tidetable.kafka.record;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/**
 * The records of a compressed batch. One that would take too much memory is cut short while it is inflated.
 *
 * <pre>
 * length | attributes | timestamp's delta | offset's delta | key's length | key | value's length | value | number of headers | headers
 * </pre>
 */
public final class InflatedRecords implements CloseableIterator<Record> {
    private static final int MAX_BYTES = 16 << 20;
    private static final int MAX_HEADERS = 1024;

    /** The most that is read of a record that is too large. Also the limit without key and value, since no deserializer counts that record. */
    private static final int START_BYTES = 128 << 10;

    static final String CUT_SHORT =
            "the record is too large: inflated, it may have %d MiB and %d headers, and %d KiB if it has only headers"
                    .formatted(MAX_BYTES >> 20, MAX_HEADERS, START_BYTES >> 10);

    /** The only header of a record that has been cut short. */
    private static final String MARK = "tidetable-cut-short";

    private final DefaultRecordBatch batch;
    private final DataInputStream in;
    private final @Nullable Long appendMillis;
    private int left;

    public InflatedRecords(DefaultRecordBatch batch, BufferSupplier buffers) {
        this.batch = batch;
        in = new DataInputStream(batch.recordInputStream(buffers));
        appendMillis = batch.timestampType() == TimestampType.LOG_APPEND_TIME ? batch.maxTimestamp() : null;
        left = batch.countOrNull();
    }

    public static boolean isCutShort(ConsumerRecord<?, ?> record) {
        return record.headers().lastHeader(MARK) != null;
    }

    @Override
    public boolean hasNext() {
        return left > 0;
    }

    @Override
    public Record next() {
        left--;
        try {
            return DefaultRecord.readFrom(
                    inflate(), batch.baseOffset(), batch.baseTimestamp(), batch.baseSequence(), appendMillis);
        } catch (IOException e) {
            throw new KafkaException("a record cannot be inflated", e);
        }
    }

    private ByteBuffer inflate() throws IOException {
        int length = ByteUtils.readVarint(in);
        int wanted = length <= MAX_BYTES ? length : START_BYTES;
        ByteBuffer bytes = ByteBuffer.allocate(ByteUtils.sizeOfVarint(length) + wanted);
        ByteUtils.writeVarint(length, bytes);
        in.readFully(bytes.array(), bytes.position(), wanted);
        if (length <= MAX_HEADERS) return bytes.rewind();
        in.skipNBytes(length - wanted);

        bytes.get();
        long timestampDelta = ByteUtils.readVarlong(bytes);
        int offsetDelta = ByteUtils.readVarint(bytes);
        ByteBuffer key = part(bytes);
        boolean reachesValue = length == wanted || bytes.remaining() >= ByteUtils.sizeOfVarint(Integer.MAX_VALUE);
        ByteBuffer value = reachesValue ? part(bytes) : null;
        if (length <= (key == null && value == null ? START_BYTES : MAX_BYTES)
                && ByteUtils.readVarint(bytes) <= MAX_HEADERS) return bytes.rewind();
        var shorter = new ByteArrayOutputStream();
        DefaultRecord.writeTo(new DataOutputStream(shorter), offsetDelta, timestampDelta, key, value, new Header[] {
            new RecordHeader(MARK, null)
        });
        return ByteBuffer.wrap(shorter.toByteArray());
    }

    /** As much of the key or value as those bytes have. */
    private static @Nullable ByteBuffer part(ByteBuffer bytes) {
        int length = ByteUtils.readVarint(bytes);
        return Utils.readBytes(bytes, Math.min(length, bytes.remaining()));
    }

    @Override
    public void close() {
        Utils.closeQuietly(in, "a batch of records");
    }
}
