package io.tidetable.gateway.limits;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidetable.client.Row;
import io.tidetable.gateway.request.Failure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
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
        return holding(rows.size(), held -> {
            for (int i = 0; i < rows.size(); i++) held.add(rows.get(i), i);
            return format(held, work);
        });
    }

    public <T> CompletableFuture<T> format(HeldRows rows, Supplier<T> work) {
        return runIf(rows.areLarge(), work);
    }

    /** Runs a read of so many rows, and frees the room that they take when it ends. */
    public <T> CompletableFuture<T> holding(int count, Function<HeldRows, CompletableFuture<T>> read) {
        HeldRows rows = new HeldRows(largeReplies, count);
        try {
            return read.apply(rows).whenComplete((_, _) -> rows.release());
        } catch (RuntimeException e) {
            rows.release();
            throw e;
        }
    }

    public Listings listings() {
        return listings;
    }

    public void close() {
        threads.shutdownNow();
    }
}
