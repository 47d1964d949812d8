package io.tidetable.gateway.http;

import io.tidetable.client.ConflictException;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.gateway.serve.Failure;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps one caller's altered post from being held against another's true resend.
 *
 * <p>A node compares the sum of a client's consecutive batches, and callers share the port's clients. If a sum of several
 * connections' posts differs, they may be one sender's, who must be told, or those of two. So the post that ends it is
 * turned back once, with the reason, and is judged alone if it comes again.
 */
final class SharedSums {
    private static final int MOST_STREAMS = 4096;

    private record Stream(Tidetable client, int source, String name) {}

    /** @param shared whether an earlier post of it came over another connection */
    private record Sum(long to, PostOrder connection, boolean shared) {}

    private final SequencedMap<Stream, Sum> sums = new LinkedHashMap<>();

    /** Any thread. */
    CompletableFuture<Reply.Committed> send(
            Tidetable client, PostOrder connection, Route.SendEvents post, EventBatch batch) {
        var stream = new Stream(client, batch.source().number(), post.stream());
        boolean shared = add(stream, connection, post.offset(), post.offset() + batch.count());
        CompletableFuture<Reply.Committed> answer = client.send(post.stream(), post.offset(), batch);
        if (!shared) return answer;
        EventBatch endOfSum = new EventBatch(batch.source());
        return answer.exceptionallyCompose(failure -> {
            if (!(Futures.cause(failure) instanceof ConflictException conflict)
                    || !String.valueOf(conflict.getMessage()).contains(Request.Produce.WITH_EARLIER))
                return CompletableFuture.failedFuture(failure);
            return client.send(post.stream(), post.offset(), endOfSum).handle((_, _) -> {
                throw Failure.Kind.BUSY
                        .because(conflict.getMessage() + ". Some came over other connections. If those were"
                                + " another sender's, send this post again, and it is judged alone")
                        .wrapped();
            });
        });
    }

    /** Returns whether the post continues a sum that is not its own connection's alone. */
    @SuppressWarnings("ReferenceEquality")
    private synchronized boolean add(Stream stream, PostOrder connection, long from, long to) {
        Sum before = sums.get(stream);
        boolean shared = before != null && before.to == from && (before.shared || before.connection != connection);
        sums.putLast(stream, new Sum(to, connection, shared));
        if (sums.size() > MOST_STREAMS) sums.pollFirstEntry();
        return shared;
    }
}
