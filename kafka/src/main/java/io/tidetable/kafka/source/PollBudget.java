package io.tidetable.kafka.source;

import java.nio.ByteBuffer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/**
 * Bounds the bytes that one poll inflates, where Kafka's settings count only compressed bytes and records. When a deserializer
 * fails, a consumer returns the records before that one, and tries it again in the next poll. One thread.
 */
class PollBudget extends ByteBufferDeserializer {
    static final int BYTES = 4 << 20;

    /** About what the objects of one header take. */
    private static final int HEADER_BYTES = 128;

    private long spent;

    /** Of the last key or value. It does not count yet, so that no key can shut out the value of a poll's first record. */
    private long last;

    /** Call before each poll. */
    void renew() {
        spent = 0;
        last = 0;
    }

    /** Is told of each answer to a fetch before its records are read, with the newest version of fetch that all brokers know. */
    void onFetched(short version) {}

    @Override
    public ByteBuffer deserialize(String topic, Headers headers, ByteBuffer data) {
        if (spent > BYTES) throw new SerializationException("this poll has inflated enough");
        spent += last;
        last = data.remaining() + bytesOf(headers);
        return data;
    }

    static long bytesOf(ConsumerRecord<?, ?> record) {
        return bytesOf(record.headers()) + record.serializedKeySize() + record.serializedValueSize();
    }

    private static long bytesOf(Headers headers) {
        long bytes = 0;
        for (Header header : headers)
            bytes += HEADER_BYTES + header.key().length() + (header.value() == null ? 0 : header.value().length);
        return bytes;
    }
}
