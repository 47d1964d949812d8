package io.tidetable.kafka.log;

import io.tidetable.kafka.record.InflatedRecords;
import io.tidetable.kafka.upgrade.ReleasedMarks;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The offset and a checksum of a record that was read. While Kafka has that record there, its log is the one that was read. A
 * {@link Position} cannot show that, since a restored log reaches the same epochs and offsets again.
 *
 * @param narrow whether the checksum is the short one that release 0.6.0 stored
 */
public record RecordFingerprint(long offset, int checksum, boolean narrow) {
    public static RecordFingerprint of(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        var crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, record.timestamp()));
        if (record.key() != null) crc.update(record.key().duplicate());
        if (record.value() != null) crc.update(record.value().duplicate());
        return new RecordFingerprint(record.offset(), (int) crc.getValue(), false);
    }

    boolean matches(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        if (record.offset() != offset) return false;
        // Release 0.7.0 took its checksum of the whole record.
        if (InflatedRecords.isCutShort(record)) return true;
        int found = of(record).checksum;
        return checksum == (narrow ? ReleasedMarks.narrow(found) : found);
    }
}
