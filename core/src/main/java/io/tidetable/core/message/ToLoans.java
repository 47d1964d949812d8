package io.tidetable.core.message;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;

/** Messages by which a node gets a copy of a hot row from its owner. */
public sealed interface ToLoans extends Message {
    record Borrow(Request.Read read) implements ToLoans {}

    /** What the owner would have answered a client. */
    record Lent(Reply reply) implements ToLoans {}
}
