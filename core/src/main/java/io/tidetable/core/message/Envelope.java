package io.tidetable.core.message;

import io.tidetable.wire.Codec;

/** A message between nodes. The receiver holds it back until it has heard of the sender's generation. */
public record Envelope(long generation, Message message) {
    public static final Codec<Envelope> CODEC = Codec.of(Envelope.class);
}
