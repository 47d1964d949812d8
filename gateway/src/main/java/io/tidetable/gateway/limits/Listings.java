package io.tidetable.gateway.limits;

import io.tidetable.client.Listing;
import io.tidetable.client.Query;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Session;
import io.tidetable.gateway.request.Failure;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.jobs.JobDirectory;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Asks queries and reads histories for both protocols, away from the network threads. */
public final class Listings {
    /** Each holds a reply of every owner. */
    private static final int MAX_AT_ONCE = 32;

    private final Budget room = new Budget(MAX_AT_ONCE);
    private final JobShares shares = new JobShares(room);
    private final Supplier<JobDirectory> directory;

    Listings(Supplier<JobDirectory> directory) {
        this.directory = directory;
    }

    /** @throws Failure naming the argument, unless the text is a whole number from 0 up */
    public static long number(String text, String name) {
        try {
            long number = Long.parseLong(text);
            if (number >= 0) return number;
        } catch (NumberFormatException _) {
            // Refused below.
        }
        throw Failure.Kind.INVALID.because(name + " is a whole number, 0 or more");
    }

    public CompletableFuture<Listing> page(Session session, Query query) {
        return run(query.table(), () -> {
            try {
                return session.query(query);
            } catch (RefusedException e) {
                if (e.reason() != Refusal.EPOCH_GONE || query.cursor() == Listing.NO_CURSOR) throw e;
                throw Failure.Kind.CURSOR_EXPIRED.because(String.valueOf(e.getMessage()));
            }
        });
    }

    /** Runs a blocking read of that table. */
    public <T> CompletableFuture<T> run(String table, Supplier<T> read) {
        if (!room.tryTake(1))
            return CompletableFuture.failedFuture(new RefusedException(
                    Refusal.BUSY, "a node's ports ask at most " + MAX_AT_ONCE + " queries at once; try again shortly"));
        long job = JobShares.jobOf(table, directory.get());
        if (!shares.tryTake(job, 1)) {
            room.giveBack(1);
            return CompletableFuture.failedFuture(JobRoom.usedUp());
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return read.get();
                    } finally {
                        room.giveBack(1);
                        shares.giveBack(job, 1);
                    }
                },
                Thread::startVirtualThread);
    }
}
