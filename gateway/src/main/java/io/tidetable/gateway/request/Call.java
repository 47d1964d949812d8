package io.tidetable.gateway.request;

import io.tidetable.client.ReadSet;
import io.tidetable.wire.jobs.NamedJob;
import java.util.concurrent.CompletableFuture;

/** One request, or several that are answered together, in a {@code Pipeline}. All methods are called on the connection's thread. */
public interface Call {
    Footprint footprint();

    Operation operation();

    /** How many requests it answers. */
    default int requests() {
        return 1;
    }

    /** Whether the node answers it by itself and at once. It is then never in flight, and so not refused for those that are. */
    default boolean isLocal() {
        return false;
    }

    /** Whether it reads rows that may be wide, as far as the schemas tell. */
    default boolean mayReadWideRows() {
        return false;
    }

    /** The memory that it takes while it waits to start. Only needed of a protocol that has posts of events. */
    default long heldBytes() {
        return 0;
    }

    /** Whether it names that job, or one of its tables or sources. It decides only whose share of the limits the call uses. */
    default boolean isFor(NamedJob job) {
        ReadSet rows = footprint().rows();
        return rows.size() > 0
                && job.names().tables().contains(rows.selection(0).table());
    }

    /** What it holds of the memory for large requests until its answer. */
    default long uploadBytes() {
        return 0;
    }

    /** Called on its arrival, if it cannot start at once. */
    default void mustWait() {}

    /** May throw, or fail on any thread. A read is started again if its answer would take the connection back in time. */
    CompletableFuture<Answer> start();

    /** This protocol's way to say so. */
    Answer failed(Failure failure);

    /** Called once, when the request's memory is no longer needed. */
    void release();
}
