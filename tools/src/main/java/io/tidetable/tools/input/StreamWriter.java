package io.tidetable.tools.input;

import io.tidetable.client.EventBatch;
import io.tidetable.client.OverlapException;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.StreamState;
import java.util.concurrent.CompletableFuture;

/** One stream that takes records one at a time, and passes over those that an earlier run committed. */
public final class StreamWriter implements AutoCloseable {
    private final int batchBytes;
    private final Producer producer;
    private final EventBatch batch;
    private long toSkip;
    private CompletableFuture<Long> lastSent = CompletableFuture.completedFuture(0L);

    /** For rows, and for events that are only compared. */
    public StreamWriter(Tidetable client, ProducerOptions options, BatchKind kind, int batchBytes) {
        this.batchBytes = batchBytes;
        producer = client.producer(options.asBulk());
        batch = new EventBatch(producer.newBatch().source(), kind);
        toSkip = options.firstOffset();
    }

    /**
     * For new events, which go out only on {@link #send}.
     *
     * @param packedBy the events' own schema, from which the nodes tell whether a later deploy would misread them
     * @param toSkip how many of the first events are committed already
     */
    public StreamWriter(Tidetable client, ProducerOptions options, Schema packedBy, long toSkip) {
        batchBytes = Integer.MAX_VALUE;
        producer = client.producer(options.asBulk());
        batch = new EventBatch(packedBy);
        this.toSkip = toSkip;
    }

    /** See {@link EventBatch#mostSourceFields}. */
    public void mostSourceFields(int fields) {
        batch.mostSourceFields(fields);
    }

    public void add(byte[] bytes, int from, int length) {
        if (toSkip > 0) toSkip--;
        else batch.addPacked(bytes, from, length);
        if (batch.sizeBytes() >= batchBytes) send();
    }

    /** Sends what it holds, without waiting for the commit. */
    public void send() {
        send(StreamState.NONE);
    }

    /** The same, and sets the stream's state in that commit. */
    public void send(StreamState state) {
        CompletableFuture<Long> before = lastSent;
        if (batch.count() > 0) lastSent = producer.send(batch, producer.nextOffset() + batch.count(), state);
        batch.clear();
        // A producer fails a batch only after its send has returned, so the batch before shows whether it has failed.
        if (failedForGood(before)) producer.flush();
    }

    /** A batch that could not be compared is no reason to stop, since the end of the stream may still prove it. */
    private static boolean failedForGood(CompletableFuture<Long> sent) {
        return sent.isCompletedExceptionally()
                && !(sent.exceptionNow() instanceof OverlapException overlap && !overlap.differs());
    }

    /** For the batches from now on: see {@link EventBatch#acceptLate} and {@link EventBatch#acceptLeap}. */
    public void accept(boolean late, boolean leap) {
        batch.acceptLate(late).acceptLeap(leap);
    }

    /** As {@link #awaitCommitted}, and tells the watermark that nothing follows. */
    public void finish() {
        producer.close();
    }

    public void awaitCommitted() {
        producer.flush();
    }

    @Override
    public void close() {
        producer.abort();
    }
}
