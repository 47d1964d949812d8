package io.tidetable.kafka.common;

import io.tidetable.client.ConflictException;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.OverlapException;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Changes the state of a stream whose offset only counts those changes. */
public final class StreamStates {
    private StreamStates() {}

    /** Commits the batch with that state if the stream still stands there. The answer is whether the stream has that state now. */
    public static CompletableFuture<Boolean> replace(
            Tidetable cluster, Reply.StreamOffset at, StreamState state, EventBatch batch) {
        return commit(cluster, at, state, batch).thenApply(Optional::isPresent);
    }

    /** As {@link #replace}. The answer is empty unless the stream has that state now. */
    public static CompletableFuture<Optional<Reply.Committed>> commit(
            Tidetable cluster, Reply.StreamOffset at, StreamState state, EventBatch batch) {
        return cluster.send(at.stream(), at.nextOffset(), at.nextOffset() + 1, batch, state)
                .thenApply(committed ->
                        Optional.of(committed).filter(_ -> committed.state().equals(state)))
                .exceptionallyCompose(failure -> isOvertaken(Futures.cause(failure))
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean isOvertaken(Throwable failure) {
        return failure instanceof ConflictException || failure instanceof OverlapException;
    }
}
