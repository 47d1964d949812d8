package io.tidetable.bench;

import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Status;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits out a cluster that is recovering. */
public final class Patience {
    private static final Duration PAUSE = Duration.ofMillis(100);

    private Patience() {}

    /** Waits until the cluster's status, asked every tenth of a second, meets the condition. */
    public static Status awaitStatus(Tidetable client, String what, Duration limit, Predicate<Status> condition)
            throws InterruptedException {
        return retry(
                what, limit, () -> Optional.of(Futures.await(client.status())).filter(condition));
    }

    /** Tries until there is a result. A refusal counts as none. */
    static <T> T retry(String what, Duration limit, Supplier<Optional<T>> attempt) throws InterruptedException {
        long began = System.nanoTime();
        String lastRefusal = "";
        for (; System.nanoTime() - began < limit.toNanos(); Thread.sleep(PAUSE)) {
            try {
                Optional<T> result = attempt.get();
                if (result.isPresent()) return result.get();
            } catch (RefusedException e) {
                lastRefusal = "; last refused with: " + e.getMessage();
            }
        }
        throw new IllegalStateException("waited " + limit.toSeconds() + " s in vain for " + what + lastRefusal);
    }
}
