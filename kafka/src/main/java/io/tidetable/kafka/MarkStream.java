package io.tidetable.kafka;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Keeps one of the {@link Bookmarks}, a number that never falls, as the offset of a stream without events. */
final class MarkStream {
    private final Feed.Task task;
    private final Tidetable cluster;
    private final String name;
    private final AtomicLong wanted = new AtomicLong();
    private CompletableFuture<Long> stored = CompletableFuture.completedFuture(0L);

    MarkStream(Feed.Task task, Tidetable cluster, String name) {
        this.task = task;
        this.cluster = cluster;
        this.name = name;
    }

    CompletableFuture<Long> load() {
        return loadAfter(CompletableFuture.completedFuture(0L));
    }

    CompletableFuture<Long> loadAfter(CompletableFuture<?> first) {
        stored = first.thenCompose(_ -> task.position(name));
        return stored;
    }

    /** Whether that number or a higher one is known to be stored. */
    boolean holds(long offset) {
        return stored.isDone() && stored.resultNow() >= offset;
    }

    /** Any thread. */
    void want(long offset) {
        wanted.accumulateAndGet(offset, Math::max);
    }

    /** Sends the newest number, unless one is on its way. Does not block. */
    void store() {
        if (!stored.isDone()) return;
        long from = stored.resultNow();
        long to = wanted.get();
        if (from == Request.Produce.CLOSED || to <= from) return;
        stored = cluster.send(
                        name, from, to, new EventBatch(task.settings().format().schema()))
                .thenApply(Reply.Committed::nextOffset)
                .exceptionallyComposeAsync(
                        _ -> task.position(name), CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
    }
}
