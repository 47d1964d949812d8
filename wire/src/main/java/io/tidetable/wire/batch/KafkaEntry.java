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
    REJECTED;

    public static final int HEADER_BYTES = 1;

    private static final KafkaEntry[] ALL = values();

    /** @throws MalformedException if the bytes between those positions are no entry */
    public static KafkaEntry at(byte[] bytes, int from, int to) {
        if (from == to || bytes[from] < 0 || bytes[from] >= ALL.length)
            throw new MalformedException("a Kafka record's entry starts with no known byte");
        return ALL[bytes[from]];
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
