package io.tidetable.client;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.jobs.JobDirectory;
import java.time.Duration;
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
 */
public record HomeNode(
        String address,
        Reads reads,
        Supplier<Duration> cutOffFor,
        IntSupplier catalogVersion,
        Supplier<JobDirectory> jobs) {
    /** For a client that may write whatever becomes of its node. */
    public HomeNode(String address, Reads reads) {
        this(address, reads, () -> Duration.ZERO, () -> 0, () -> JobDirectory.EMPTY);
    }

    /** The same node, all of whose reads go through the socket at that address, where rights are checked. */
    public HomeNode bySocketAt(String process) {
        return new HomeNode(process, read -> null, cutOffFor, catalogVersion, jobs);
    }

    /** The node checks no rights here, so whoever uses the client must. */
    public interface Reads {
        /** Gives null unless it can answer at once. The client then asks in the usual way. */
        @Nullable
        Reply answer(Request read);
    }
}
