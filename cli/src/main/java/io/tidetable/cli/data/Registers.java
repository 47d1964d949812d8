package io.tidetable.cli.data;

import io.tidetable.client.ConflictException;
import io.tidetable.client.EventBatch;
import io.tidetable.client.OverlapException;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Reply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Numbers that a cluster keeps by name, each as the offset of a stream without events. One is 0 until it is set, and
 * can be set only once: of two callers that race, the first to commit wins.
 */
record Registers(Tidetable client, Schema source) {
    /** Asks for all at once, since an answer takes about an epoch. */
    CompletableFuture<List<Long>> get(List<String> names) {
        List<CompletableFuture<Long>> asked =
                names.stream().map(name -> client.position(source.name(), name)).toList();
        return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> asked.stream().map(CompletableFuture::join).toList());
    }

    /** Sets one that has no value yet, and gives the value that it has afterwards. */
    CompletableFuture<Long> set(String name, long value) {
        return client.send(name, 0, value, new EventBatch(source))
                .thenApply(Reply.Committed::nextOffset)
                .exceptionally(failure -> switch (failure.getCause()) {
                    case ConflictException taken -> taken.nextOffset();
                    case OverlapException taken -> taken.nextOffset();
                    case null, default -> throw new CompletionException(failure.getCause());
                });
    }
}
