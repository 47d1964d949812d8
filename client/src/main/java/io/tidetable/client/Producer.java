package io.tidetable.client;

import io.tidetable.wire.batch.StreamState;
import java.util.concurrent.CompletableFuture;

/**
 * Sends one stream's batches in order, several at a time, and keeps each until it is committed. It sends them again,
 * through any node, as often as needed; each event is applied once. One thread at a time sends.
 */
public interface Producer extends AutoCloseable {
    /** Stands in a {@code Reply.Mark} for offsets committed so long ago that the cluster no longer knows the epoch. */
    long FORGOTTEN_EPOCH = -1;

    /**
     * @param resends batches sent more than once, for any reason
     * @param hedges times that late acknowledgements made it turn to another node
     */
    record Counters(long committedOffset, long pendingBytes, long resends, long hedges) {}

    String stream();

    /** An empty batch for this producer's source, with the fields that the client knows by now. Clear it after a send, and use it again. */
    EventBatch newBatch();

    /** The offset of the next event to be sent. */
    long nextOffset();

    /**
     * Copies the batch and queues it, first waiting while too many bytes are uncommitted. The futures complete in order,
     * with a committed epoch that holds the batch. Once one fails, so do all later ones, unless it fails with an
     * {@link OverlapException} that is not known to differ.
     */
    default CompletableFuture<Long> send(EventBatch batch) {
        return send(batch, nextOffset() + batch.count());
    }

    /** As {@link #send(EventBatch)}, for a stream with gaps: the batch covers all offsets up to {@code to}. */
    default CompletableFuture<Long> send(EventBatch batch, long to) {
        return send(batch, to, StreamState.NONE);
    }

    /** As {@link #send(EventBatch, long)}, and sets the stream's state in the commit that takes the stream to {@code to}. */
    CompletableFuture<Long> send(EventBatch batch, long to, StreamState state);

    /** Whether sending this batch now would not have to wait. */
    boolean hasRoomFor(EventBatch batch);

    /**
     * Waits until everything sent is committed, and throws what stopped this producer, if anything did.
     *
     * @throws OverlapException once, for batches at taken offsets that have not been shown to be resends. Those of a
     *     stream that is sent again from its start are shown to be when it reaches its end.
     */
    void flush();

    Counters counters();

    /** Stops at once. What is not yet committed fails through its future alone, and may or may not take effect. */
    void abort();

    /** Flushes and stops, so that no event is dropped unnoticed. The watermark then no longer waits for the stream. It does not throw what a {@link #flush} has thrown. */
    @Override
    void close();
}
