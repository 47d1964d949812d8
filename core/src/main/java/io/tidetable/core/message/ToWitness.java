package io.tidetable.core.message;

import io.tidetable.core.state.Span;
import io.tidetable.core.state.StreamId;
import io.tidetable.wire.Tag;
import java.util.List;

/** Messages that check a resend against the events that a node took in. */
public sealed interface ToWitness extends Message {
    /** Answered once the receiver knows the state of that version. */
    @Tag(0x2331)
    record Recall(long ticket, long version, StreamId stream, long from, long to) implements ToWitness {}

    /** @param spans the committed events between those offsets that the node still has */
    @Tag(0x2790)
    record Recalled(long ticket, List<Span> spans) implements ToWitness {}
}
