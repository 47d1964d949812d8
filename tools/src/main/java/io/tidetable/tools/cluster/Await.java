package io.tidetable.tools.cluster;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for other processes. */
final class Await {
    interface Condition {
        boolean holds() throws IOException;
    }

    private static final Duration POLL = Duration.ofMillis(25);

    private Await() {}

    /** @return whether the condition came to hold in time */
    static boolean until(Duration limit, Condition condition) throws IOException {
        long deadline = System.nanoTime() + limit.toNanos();
        while (!condition.holds()) {
            if (System.nanoTime() - deadline > 0) return false;
            try {
                Thread.sleep(POLL);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for the nodes");
            }
        }
        return true;
    }
}
