package io.tidetable.wire.batch;

import io.tidetable.wire.codec.MalformedException;
import java.nio.ByteBuffer;

/**
 * What one Kafka record has become, in a batch of {@link BatchKind#KAFKA_RECORDS}.
 *
 * <pre>
 * one byte, the constant's ordinal | the content
 * </pre>
 */
public enum KafkaEntry {
    /** The content is a packed event. */
    EVENT,
    /**
     * The content is a {@link io.tidetable.wire.Packed} batch of events, from a JSON array. They share one entry because they share one offset. With
     * entries of their own, they could make a batch look as if each offset had one event, and a resend would be trimmed wrongly.
     */
    BUNDLE,
    /** The content is a {@code Rejected}. */
    REJECTED,
    /** The content is the record's timestamp, as 8 bytes with the highest first, and then an entry of another kind. */
    STAMPED;

    public static final int HEADER_BYTES = 1;

    /** What {@link #STAMPED} adds to an entry. */
    public static final int STAMP_BYTES = HEADER_BYTES + Long.BYTES;

    /** Stands for the timestamp of an entry that has none. */
    public static final long NO_STAMP = Long.MAX_VALUE;

    private static final KafkaEntry[] ALL = values();

    /** @throws MalformedException if the bytes between those positions are no entry */
    public static KafkaEntry at(byte[] bytes, int from, int to) {
        if (from == to || bytes[from] < 0 || bytes[from] >= ALL.length)
            throw new MalformedException("a Kafka record's entry starts with no known byte");
        return ALL[bytes[from]];
    }

    /** Where the entry between those positions begins once its stamp, if it has one, is left out. */
    public static int afterStamp(byte[] bytes, int from, int to) {
        return to - from > STAMP_BYTES && bytes[from] == STAMPED.header() ? from + STAMP_BYTES : from;
    }

    public static long stampAt(byte[] bytes, int from, int to) {
        return afterStamp(bytes, from, to) == from
                ? NO_STAMP
                : ByteBuffer.wrap(bytes).getLong(from + HEADER_BYTES);
    }

    /** The bytes that go before an entry to give it that timestamp. */
    public static byte[] stamp(long timestampMillis) {
        return ByteBuffer.allocate(STAMP_BYTES)
                .put(STAMPED.header())
                .putLong(timestampMillis)
                .array();
    }

    public byte header() {
        return (byte) ordinal();
    }

    public byte[] of(byte[] content) {
        return ByteBuffer.allocate(HEADER_BYTES + content.length)
                .put(header())
                .put(content)
                .array();
    }
}
