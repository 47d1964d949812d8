package io.tidetable.client.internal.produce;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.BatchOptions;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.MalformedException;
import java.nio.charset.StandardCharsets;

/** Packed events at their place in a stream. */
public record StreamBatch(
        int source,
        String stream,
        long from,
        long to,
        int count,
        byte[] events,
        StreamState state,
        BatchOptions options) {
    /** @throws RefusedException if a node would refuse it for its form */
    public static StreamBatch of(String stream, long from, long to, EventBatch batch, StreamState state, boolean bulk) {
        checkName(stream);
        if (from < 0 || to < from || to - from < batch.count())
            throw RefusedException.invalid(
                    "offsets " + from + " to " + to + " cannot hold " + batch.count() + " events");
        if (batch.sizeBytes() > Limits.BATCH_BYTES)
            throw RefusedException.invalid(
                    "a batch takes at most " + Limits.BATCH_BYTES + " bytes, not " + batch.sizeBytes());
        try {
            state.check(to - from);
        } catch (MalformedException e) {
            throw RefusedException.invalid(String.valueOf(e.getMessage()));
        }
        return new StreamBatch(
                batch.source().number(), stream, from, to, batch.count(), batch.toBytes(), state, batch.options(bulk));
    }

    /** Says that nothing follows the stream's events before that offset. */
    static StreamBatch finishing(int source, String stream, long offset) {
        return new StreamBatch(
                source, stream, offset, offset, 0, new byte[0], StreamState.NONE, BatchOptions.PLAIN.finishing());
    }

    static void checkName(String stream) {
        int length = stream.getBytes(StandardCharsets.UTF_8).length;
        if (length == 0 || length > Limits.STREAM_NAME_BYTES)
            throw RefusedException.invalid(
                    "a stream's name takes 1 to " + Limits.STREAM_NAME_BYTES + " bytes, not " + length);
    }

    /** Whether it has more offsets than events. */
    boolean skips() {
        return to - from > count;
    }

    Request.Produce request(long id, long cluster) {
        return request(id, cluster, 0);
    }

    Request.Produce request(long id, long cluster, int queuedMillis) {
        return new Request.Produce(id, cluster, source, stream, from, to, count, events, queuedMillis, state, options);
    }
}
