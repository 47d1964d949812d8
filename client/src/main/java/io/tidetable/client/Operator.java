package io.tidetable.client;

import io.tidetable.client.internal.Client;
import io.tidetable.wire.Status;
import io.tidetable.wire.Usage;
import java.util.concurrent.CompletableFuture;

/** The calls that need no map of the cluster, and so reach a node that has not joined one. Safe to share between threads. */
public interface Operator extends AutoCloseable {
    /** Connects at the first call, so it works where {@link Tidetable#connect} would fail for want of a quorum. */
    static Operator of(ClientOptions options) {
        return Client.unconnected(options);
    }

    /**
     * The controller's, or else what the node that is asked knows and waits for. Its figures are those of the job main. Its health,
     * problems, jobs and nodes' states cover all jobs. The client of a named job gives that job's status alone.
     */
    CompletableFuture<Status> status();

    /** The status of that job alone. */
    CompletableFuture<Status> status(String job);

    /** The meters of that job's process on the node at that {@code host:port}, in Prometheus's text format. It is asked once. */
    CompletableFuture<String> metrics(String job, String address);

    /** What the node at that {@code host:port} has used of its machine. It is asked once. */
    CompletableFuture<Usage> usage(String address);

    Admin admin();

    /** Fails what is still under way, and closes the connections. */
    @Override
    void close();
}
