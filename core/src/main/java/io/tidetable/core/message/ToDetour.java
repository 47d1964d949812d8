package io.tidetable.core.message;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.Tag;

/** Messages by which a node passes on the update of a client that cannot reach the row's owner. */
public sealed interface ToDetour extends Message {
    /** @param mayRead whether the account may read the update's table */
    @Tag(0x6a20)
    record Passed(long ticket, String account, boolean mayRead, Request.Update update) implements ToDetour {}

    /** What the owner would have answered the client. */
    @Tag(0x6a21)
    record Answered(long ticket, Reply reply) implements ToDetour {}
}
