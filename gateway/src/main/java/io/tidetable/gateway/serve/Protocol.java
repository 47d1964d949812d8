package io.tidetable.gateway.serve;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import java.util.List;
import java.util.Optional;

/** What a {@link Listener} needs to know of HTTP or the Redis protocol. */
public interface Protocol {
    /** How the request for a sign of life begins, and the bytes that answer it. */
    record Probe(String start, byte[] answer) {}

    String name();

    /** The request that is answered even at the limit on connections, since a supervisor ends a node that fails it. */
    default Optional<Probe> probe() {
        return Optional.empty();
    }

    /** The handlers that turn a new connection's bytes into {@link Call}s, and its {@link Answer}s into bytes. */
    List<ChannelHandler> handlers(Channel channel, Budget uploads);

    /** The bytes for a client that is turned away before its first request. */
    byte[] turnAway(Failure failure);
}
