package io.tidetable.gateway.serve;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidetable.client.Row;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps long parsing and formatting off the network threads. The limit on requests in flight bounds its queue. */
public final class HeavyWork {
    private final Budget largeReplies;
    private final ExecutorService threads;
    private final Listings listings = new Listings();

    public HeavyWork(int threadCount, Budget largeReplies) {
        this.largeReplies = largeReplies;
        threads = Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory("gateway-work", true));
    }

    public <T> CompletableFuture<T> run(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, threads);
    }

    /** Light work runs at once, since handing it over would cost more than doing it. */
    public <T> CompletableFuture<T> runIf(boolean heavy, Supplier<T> work) {
        return heavy ? run(work) : CompletableFuture.completedFuture(work.get());
    }

    /** @throws Failure if the rows are over {@link GatewayLimits#ROWS_BYTES}, or there is no room for them */
    public <T> CompletableFuture<T> format(List<@Nullable Row> rows, Supplier<T> work) {
        long bytes = 0;
        for (Row row : rows) if (row != null) bytes += sizeOf(row);
        if (bytes > GatewayLimits.ROWS_BYTES && rows.size() > 1)
            throw Failure.Kind.TOO_LARGE.because(
                    "these rows are over " + GatewayLimits.ROWS_BYTES + " bytes together: ask for fewer at a time");
        if (bytes <= GatewayLimits.SMALL_REPLY_BYTES) return CompletableFuture.completedFuture(work.get());
        long held = bytes;
        if (!largeReplies.tryTake(held)) throw Budgets.tooManyReplies();
        return run(work).whenComplete((_, _) -> largeReplies.giveBack(held));
    }

    public Listings listings() {
        return listings;
    }

    public void close() {
        threads.shutdownNow();
    }

    /** A vector that was never written is stored as one byte, but is sent in full. */
    private static long sizeOf(Row row) {
        long vectors = 0;
        for (Catalog.Field field : row.schema().fields())
            if (field.type() == FieldType.FLOATS) vectors += (long) field.size() * Float.BYTES;
        return Math.max(vectors, row.packed().length);
    }
}
