package io.tidetable.gateway.http;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** P6: the events that have reached this port and have no answer yet. No other node may know of them. Any thread. */
public final class PostedBatches {
    /** @param arrivalNanos when its body was complete, so that a slow upload does not count */
    public record Batch(long job, int source, String stream, long from, long to, long arrivalNanos) {}

    private final Map<Long, Batch> waiting = new ConcurrentHashMap<>();
    private final AtomicLong tickets = new AtomicLong();

    /** Lists the batch until it has any answer. */
    <T> CompletableFuture<T> holdUntil(CompletableFuture<T> answer, Batch batch) {
        long ticket = tickets.incrementAndGet();
        waiting.put(ticket, batch);
        return answer.whenComplete((_, _) -> waiting.remove(ticket));
    }

    public List<Batch> waiting() {
        return List.copyOf(waiting.values());
    }
}
