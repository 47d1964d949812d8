package io.tidetable.node.port;

import io.netty.buffer.ByteBuf;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.frame.UpdateFrame;
import io.tidetable.wire.upgrade.Release;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** How the clients of one release write requests and read replies: as today's records, without the components added since. */
final class Dialect {
    private static final Map<Format, Dialect> MADE = new ConcurrentHashMap<>();

    static final Dialect CURRENT = nearest(Format.CURRENT.number());

    private final Format format;
    private final Codec<Request> requests;
    private final Codec<Reply> replies;

    private Dialect(Format format) {
        this.format = format;
        requests = Request.CODECS.in(format);
        replies = Reply.CODECS.in(format);
    }

    /** For a client that names that {@link Format} in its hello. One that is not served must still be able to read why. */
    static Dialect nearest(int wireVersion) {
        int known = Math.clamp(wireVersion, Format.OLDEST.number(), Format.CURRENT.number());
        return MADE.computeIfAbsent(Format.numbered(known).orElseThrow(), Dialect::new);
    }

    /** Why such a client is not served, if it is not. */
    static Optional<String> objection(int wireVersion) {
        if (wireVersion < Format.OLDEST_CLIENT.number())
            return Optional.of("this node runs Tidetable %s, which serves no client older than %s: upgrade the client"
                    .formatted(Release.CURRENT, Release.OLDEST_CLIENT));
        return Optional.empty();
    }

    Format format() {
        return format;
    }

    Request read(ByteBuf frame) {
        return requests.readAll(frame);
    }

    void write(ByteBuf out, Reply reply) {
        if (reply instanceof Reply.Saved saved) UpdateFrame.write(out, saved);
        else replies.write(out, reply);
    }
}
