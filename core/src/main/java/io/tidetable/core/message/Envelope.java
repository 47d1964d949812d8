package io.tidetable.core.message;

import io.tidetable.wire.codec.Format;

/**
 * A message between nodes. The receiver holds it back until it has heard of the sender's routing version.
 *
 * @param format the active one, as far as the sender knows. The message is written in it.
 */
public record Envelope(Format format, long routingVersion, Message message) {
    public static final EnvelopeCodec CODEC = new EnvelopeCodec();

    /** For a message that a node of either release must understand, whichever format is active. */
    public Envelope(long routingVersion, Message message) {
        this(Format.OLDEST_PEER, routingVersion, message);
    }

    /** Whether it is handled on the thread on which it arrives, and not on the protocol thread. */
    public boolean isPulse() {
        return message instanceof ToMember.Pulse;
    }

    /** Whether updates wait for it. Urgent messages keep their order among themselves, but not with other messages. */
    public boolean isUrgent() {
        return message instanceof ToLog;
    }
}
