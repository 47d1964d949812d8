package io.tidetable.gateway.limits;

import io.tidetable.client.Listing;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.gateway.request.Failure;
import io.tidetable.wire.Refusal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;

/** Makes pages of listings for both protocols, away from the network threads and a few at a time. */
public final class Listings {
    public static final int DEFAULT_ROWS = 100;

    /** Each decodes rows on a core of its own, which point reads would otherwise have. */
    private static final int MAX_AT_ONCE = 2;

    private final Semaphore room = new Semaphore(MAX_AT_ONCE, true);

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

    public CompletableFuture<Listing> page(
            Tidetable client,
            String table,
            Function<Schema, Predicate<Listing.Entry>> filter,
            long limit,
            long cursor) {
        return client.refresh()
                .thenApply(_ -> filter.apply(client.table(table)))
                .thenApplyAsync(
                        keep -> {
                            room.acquireUninterruptibly();
                            try {
                                return client.list(table, keep, (int) Math.min(limit, Integer.MAX_VALUE), cursor);
                            } catch (RefusedException e) {
                                if (e.reason() != Refusal.EPOCH_GONE || cursor == Listing.NO_CURSOR) throw e;
                                throw Failure.Kind.CURSOR_EXPIRED.because(String.valueOf(e.getMessage()));
                            } finally {
                                room.release();
                            }
                        },
                        Thread::startVirtualThread);
    }
}
