package io.tidetable.kafka;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Keeps a partition's last committed {@link Mark}, or its {@link EpochHistory}, as the offset of a stream without events, for whoever reads next. */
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
        stored = task.position(name);
        return stored;
    }

    /** Any thread. */
    void onCommitted(long offset) {
        wanted.set(offset);
    }

    /** Sends the newest mark, unless one is on its way. Does not block. */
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
