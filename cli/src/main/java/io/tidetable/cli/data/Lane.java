package io.tidetable.cli.data;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Limits;

/** One stream that takes records one at a time, and passes over those that an earlier run committed. */
final class Lane implements AutoCloseable {
    /** The cluster compares a repeat only with committed ranges, of about a megabyte, that lie wholly inside one batch. */
    private static final int REPEAT_BATCH_BYTES = Limits.BATCH_BYTES - 2 * Limits.EVENT_BYTES;

    private final long repeated;
    private final Producer producer;
    private final EventBatch batch;
    private long toSkip;

    /** @param repeated the offset below which it sends what is committed already */
    Lane(Tidetable client, ProducerOptions options, long repeated) {
        this.repeated = repeated;
        producer = client.producer(options);
        batch = producer.newBatch();
        toSkip = options.firstOffset();
    }

    void add(byte[] bytes, int from, int length) {
        if (toSkip > 0) toSkip--;
        else batch.addPacked(bytes, from, length);
        if (batch.sizeBytes() >= (producer.nextOffset() < repeated ? REPEAT_BATCH_BYTES : Spool.BATCH_BYTES)) send();
    }

    /** Sends what it holds, without waiting for the commit. */
    void send() {
        if (batch.count() > 0 && producer.send(batch).isCompletedExceptionally()) producer.flush();
        batch.clear();
    }

    void awaitCommitted() {
        producer.flush();
    }

    @Override
    public void close() {
        producer.close();
    }
}
