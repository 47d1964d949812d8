package io.tidetable.core.spi;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.Optional;

/** A client's connection. */
public interface Caller {
    /** Any thread. Does nothing if the connection has closed. */
    void reply(Reply reply);

    String account();

    /** The cluster that the client means to talk to, or 0 if it has not said. Any thread. */
    default long cluster() {
        return 0;
    }

    /**
     * Runs work that copies rows into a reply, on the connection's own thread and once it has room to send one. Thousands
     * of reads may wait for one commit, and their copies together would not fit in memory. Any thread.
     */
    default void whenRoom(Runnable answer) {
        answer.run();
    }

    /** A conditional update tells its caller about the row, so it needs this right too. Any thread. */
    default boolean mayRead(String table) {
        return true;
    }

    /** Any thread. */
    default boolean isAdmin() {
        return true;
    }

    /** Why this caller may not send that batch to the source of that name, if it may not. On the thread that brought it. */
    default Optional<String> forbids(Request.Produce batch, String source) {
        return Optional.empty();
    }

    /**
     * The account that owns a stream once this caller has moved it on. It is empty if the caller may not do that. Any thread.
     *
     * @param owner the account that owns the stream so far, or "" if none does
     */
    default Optional<String> nextOwner(String stream, String owner) {
        return Optional.of(owner);
    }

    /**
     * Runs the task, on any thread, once the requests that lie in the connection's socket have been handed over. It does
     * not run if the node has stopped reading the connection. Any thread.
     */
    default void whenRead(Runnable task) {
        task.run();
    }

    /** Whether it takes a reply that is given later, on another thread. Any thread. */
    default boolean waits() {
        return true;
    }

    /** Whether the connection has closed. Any thread. */
    default boolean gone() {
        return false;
    }

    /** Whether its machine is known to acknowledge what is sent to it, as that of a stopped or swamped process does. */
    default boolean reachable() {
        return false;
    }
}
