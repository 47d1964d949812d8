package io.tidetable.gateway.resp;

import io.tidetable.client.Tidetable;
import io.tidetable.gateway.serve.Clients;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the cluster's quorum seems lost. That this node has no lease does not show it: the node may have been paused
 * or passed over while the others went on, so it asks them. One poll serves all connections. Any thread.
 */
final class QuorumWatch {
    private static final long POLL_EVERY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Longer than two polls, so that only the first of a series of reads waits for one. */
    private static final long TRUSTED_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Poll(long begunNanos, CompletableFuture<Boolean> found) {}

    private final Clients clients;
    private @Nullable Poll newest;
    private @Nullable Poll earlier;

    QuorumWatch(Clients clients) {
        this.clients = clients;
    }

    CompletableFuture<Boolean> seemsLost(Tidetable client) {
        if (!clients.isCutOff()) return CompletableFuture.completedFuture(false);
        return poll(client).found.thenApply(found -> !found && clients.isCutOff());
    }

    private synchronized Poll poll(Tidetable client) {
        long now = System.nanoTime();
        if (newest == null || (newest.found.isDone() && now - newest.begunNanos > POLL_EVERY_NANOS)) {
            earlier = newest;
            newest = new Poll(now, client.findsQuorum());
        }
        return !newest.found.isDone() && earlier != null && now - earlier.begunNanos < TRUSTED_NANOS ? earlier : newest;
    }
}
