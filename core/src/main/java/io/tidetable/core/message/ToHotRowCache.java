package io.tidetable.core.message;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.Tag;

/** Messages by which a node gets a copy of a hot row from its owner. */
public sealed interface ToHotRowCache extends Message {
    @Tag(0x9615)
    record Borrow(Request.Read read) implements ToHotRowCache {}

    /** What the owner would have answered a client. */
    @Tag(0x151f)
    record Lent(Reply reply) implements ToHotRowCache {}
}
