package io.tidetable.core.port;

import io.tidetable.wire.Reply;

/** A client's connection. */
public interface Caller {
    /** Any thread. Does nothing if the connection has closed. */
    void reply(Reply reply);

    String account();

    /** Whether the connection has closed. Any thread. */
    default boolean gone() {
        return false;
    }
}
