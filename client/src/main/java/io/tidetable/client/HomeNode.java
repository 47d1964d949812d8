package io.tidetable.client;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.jobs.JobDirectory;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The node in whose process a client runs. Producers send to it first, and reads of its rows need no socket.
 *
 * @param address as the cluster's map gives it
 * @param cutOffFor for how long the node has had no lease, or zero. The client sends no write meanwhile (P7).
 * @param catalogVersion the newest that the node knows, or 0
 * @param jobs the newest directory that the node knows
 * @param whenIdle runs a task on the client's event loop once that has no more requests at hand; null to run it in the same turn
 */
public record HomeNode(
        String address,
        Reads reads,
        Supplier<Duration> cutOffFor,
        IntSupplier catalogVersion,
        Supplier<JobDirectory> jobs,
        @Nullable Executor whenIdle) {
    public HomeNode(
            String address,
            Reads reads,
            Supplier<Duration> cutOffFor,
            IntSupplier catalogVersion,
            Supplier<JobDirectory> jobs) {
        this(address, reads, cutOffFor, catalogVersion, jobs, null);
    }

    /** For a client that may write whatever becomes of its node. */
    public HomeNode(String address, Reads reads) {
        this(address, reads, () -> Duration.ZERO, () -> 0, () -> JobDirectory.EMPTY);
    }

    /** The same node, all of whose reads go through the socket at that address, where rights are checked. */
    public HomeNode bySocketAt(String process) {
        return new HomeNode(process, read -> null, cutOffFor, catalogVersion, jobs, whenIdle);
    }

    public HomeNode withWhenIdle(Executor executor) {
        return new HomeNode(address, reads, cutOffFor, catalogVersion, jobs, executor);
    }

    /** The node checks no rights here, so whoever uses the client must. */
    public interface Reads {
        /** Gives null unless it can answer at once. The client then asks in the usual way. */
        @Nullable
        Reply answer(Request read);
    }
}
