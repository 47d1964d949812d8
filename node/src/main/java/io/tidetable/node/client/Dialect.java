package io.tidetable.node.client;

import io.netty.buffer.ByteBuf;
import io.tidetable.wire.Codec;
import io.tidetable.wire.Format;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** How the clients of one release write requests and read replies. Nothing behind the client port knows of earlier releases. */
final class Dialect {
    static final Dialect CURRENT = new Dialect(Request.CODEC, Reply.CODEC);

    private static final Map<Format, Dialect> EARLIER = new ConcurrentHashMap<>();

    private final Codec<Request> requests;
    private final Codec<Reply> replies;

    private Dialect(Codec<Request> requests, Codec<Reply> replies) {
        this.requests = requests;
        this.replies = replies;
    }

    /** @param wireVersion the number of a {@link Format} */
    static Dialect of(int wireVersion) {
        Format format = Format.numbered(wireVersion).orElseThrow();
        return format == Format.CURRENT
                ? CURRENT
                : EARLIER.computeIfAbsent(
                        format, _ -> new Dialect(Codec.of(Request.class, format), Codec.of(Reply.class, format)));
    }

    /** What a client is told whose wire version is no {@link Format}. */
    static String unsupported(int wireVersion) {
        String advice = wireVersion < Format.OLDEST.number()
                ? "this client is older than Tidetable 0.6.0, the oldest that this node serves: upgrade the client"
                : "this client is newer than this node: upgrade the nodes first";
        return "%s (the client speaks wire version %d, and the node %d to %d)"
                .formatted(advice, wireVersion, Format.OLDEST.number(), Format.CURRENT.number());
    }

    Request read(ByteBuf frame) {
        return requests.readAll(frame);
    }

    void write(ByteBuf out, Reply reply) {
        replies.write(out, reply);
    }
}
