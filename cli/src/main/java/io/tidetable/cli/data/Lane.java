package io.tidetable.cli.data;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Tidetable;

/** One stream that takes records one at a time, and passes over those that an earlier run committed. */
final class Lane implements AutoCloseable {
    private final Producer producer;
    private final EventBatch batch;
    private long toSkip;

    Lane(Tidetable client, ProducerOptions options) {
        producer = client.producer(options);
        batch = producer.newBatch();
        toSkip = options.firstOffset();
    }

    void add(byte[] bytes, int from, int length) {
        if (toSkip > 0) toSkip--;
        else batch.addPacked(bytes, from, length);
        if (batch.sizeBytes() >= Spool.BATCH_BYTES) send();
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
