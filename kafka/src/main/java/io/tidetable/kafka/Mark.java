package io.tidetable.kafka;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The offset and a checksum of the last record that was read from a partition. While Kafka has that record there, its log is
 * the one that was read. A {@link Position} cannot show that, since a restored log reaches the same epochs and offsets again.
 *
 * <pre>
 * as a stream's offset: ((offset + 1) * 16 + the position's leader epoch modulo 16) * 56,250 + checksum
 * </pre>
 */
record Mark(long offset, int checksum) {
    private static final int EPOCH_TAGS = 16;
    private static final int CHECKSUMS = 56_250;

    static Mark of(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        var crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, record.timestamp()));
        if (record.key() != null) crc.update(record.key().duplicate());
        if (record.value() != null) crc.update(record.value().duplicate());
        return new Mark(record.offset(), (int) (crc.getValue() % CHECKSUMS));
    }

    /** Null if none is stored, or if it is from before a change of leader, at which Kafka may have lost that record openly. */
    static @Nullable Mark stored(long streamOffset, Position reached) {
        long tagged = streamOffset / CHECKSUMS;
        long offset = tagged / EPOCH_TAGS - 1;
        return offset >= 0 && offset < reached.offset() && tagged % EPOCH_TAGS == tag(reached)
                ? new Mark(offset, (int) (streamOffset % CHECKSUMS))
                : null;
    }

    long streamOffset(Position reached) {
        return ((offset + 1) * EPOCH_TAGS + tag(reached)) * CHECKSUMS + checksum;
    }

    private static int tag(Position reached) {
        return Math.floorMod(reached.leaderEpoch(), EPOCH_TAGS);
    }
}
