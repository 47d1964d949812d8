package io.tidetable.core.message;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidetable.wire.codec.Codecs;
import io.tidetable.wire.codec.Format;

/**
 * An {@link Envelope} names its format, so a link needs no negotiation, and outlasts the change of the active format.
 *
 * <pre>
 * format's number: 1 | routing version: 8 | message
 * </pre>
 */
public final class EnvelopeCodec {
    private record Body(long routingVersion, Message message) {
        Body(Envelope envelope) {
            this(envelope.routingVersion(), envelope.message());
        }
    }

    private static final Codecs<Body> BODIES = Codecs.exact(Body.class);

    EnvelopeCodec() {}

    /** The exact number of bytes that {@link #write} produces. */
    public int size(Envelope envelope) {
        return Byte.BYTES + BODIES.in(envelope.format()).size(new Body(envelope));
    }

    public void write(ByteBuf out, Envelope envelope) {
        BODIES.in(envelope.format()).write(out.writeByte(envelope.format().number()), new Body(envelope));
    }

    public Envelope read(ByteBuf in) {
        Format format = Format.of(in.isReadable() ? in.readUnsignedByte() : 0, Envelope.class);
        Body body = BODIES.in(format).read(in);
        return new Envelope(format, body.routingVersion(), body.message());
    }

    public byte[] encode(Envelope envelope) {
        ByteBuf out = Unpooled.wrappedBuffer(new byte[size(envelope)]).clear();
        write(out, envelope);
        return out.array();
    }

    public Envelope decode(byte[] bytes) {
        return read(Unpooled.wrappedBuffer(bytes));
    }
}
