package io.tidetable.node.port.released;

import io.netty.buffer.ByteBuf;
import io.tidetable.wire.Release;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.Format;

/** How the clients of one release write requests and read replies. */
public interface Dialect {
    Dialect CURRENT = new PlainDialect(Format.CURRENT);

    Dialect VERSION_6 = new PlainDialect(Format.V6);

    Dialect VERSION_7 = new PlainDialect(Format.V7);

    /** @param wireVersion the number of a {@link Format} */
    static Dialect of(int wireVersion) {
        return switch (Format.numbered(wireVersion).orElseThrow()) {
            case V5 -> Version5.DIALECT;
            case V6 -> VERSION_6;
            case V7 -> VERSION_7;
            case V8 -> CURRENT;
        };
    }

    /** What a client is told whose wire version is no {@link Format}. */
    static String unsupported(int wireVersion) {
        return wireVersion < Format.OLDEST.number()
                ? "this node runs Tidetable %s, which serves no client older than %s: upgrade the client"
                        .formatted(Release.CURRENT, Release.OLDEST_CLIENT)
                : "this node runs Tidetable %s, and the client is newer: upgrade the nodes first"
                        .formatted(Release.CURRENT);
    }

    /** Whether the release is older than 0.7.0. All later ones have the same frames for reads and updates. */
    boolean predatesFrames();

    Request read(ByteBuf frame);

    void write(ByteBuf out, Reply reply);
}
