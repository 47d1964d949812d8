package io.tidetable.core.message;

import io.tidetable.wire.codec.Tag;

/** A round trip that times a link which carries too few updates to be timed by those. */
public sealed interface ToProbe extends Message {
    /** @param sentNanos the sender's clock */
    @Tag(0x6a10)
    record Probe(long sentNanos) implements ToProbe {}

    @Tag(0x6a11)
    record Echo(long sentNanos) implements ToProbe {}
}
