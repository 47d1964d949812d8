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
    private final Budgets budgets;
    private final ExecutorService threads;
    private final Listings listings;
    private final Watchers watchers = new Watchers();

    public HeavyWork(int threadCount, Budgets budgets) {
        this.budgets = budgets;
        listings = new Listings(budgets.jobs().directory());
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
        return holding(held -> {
            held.hold(
                    rows.stream()
                            .mapToLong(row -> row == null ? 0 : row.sizeBytes())
                            .sum(),
                    rows.size());
            return format(held, work);
        });
    }

    public <T> CompletableFuture<T> format(HeldRows rows, Supplier<T> work) {
        return runIf(rows.areLarge(), work);
    }

    /** Runs a read, and frees the room that its rows take when it ends. */
    public <T> CompletableFuture<T> holding(Function<HeldRows, CompletableFuture<T>> read) {
        HeldRows rows = new HeldRows(budgets.largeReplies());
        return CompletableFuture.completedFuture(rows).thenCompose(read).whenComplete((_, _) -> rows.release());
    }

    /**
     * Runs a read of the job that has that table.
     *
     * @param weight what it counts among the requests in flight, beyond what its connection has counted
     * @throws Failure if the node or that job has no room for it
     */
    public <T> CompletableFuture<T> counting(String table, int weight, Supplier<CompletableFuture<T>> read) {
        if (weight <= 0) return read.get();
        if (!budgets.inFlight().tryTake(weight)) throw Budgets.tooManyInFlight();
        long job = JobShares.jobOf(table, budgets.jobs().directory().get());
        if (!budgets.jobs().tryTake(job, weight, 0)) {
            budgets.inFlight().giveBack(weight);
            throw JobRoom.usedUp();
        }
        return CompletableFuture.completedFuture(read)
                .thenCompose(Supplier::get)
                .whenComplete((_, _) -> {
                    budgets.inFlight().giveBack(weight);
                    budgets.jobs().giveBack(job, weight, 0);
                });
    }

    public Listings listings() {
        return listings;
    }

    public Watchers watchers() {
        return watchers;
    }

    public void close() {
        threads.shutdownNow();
    }
}
