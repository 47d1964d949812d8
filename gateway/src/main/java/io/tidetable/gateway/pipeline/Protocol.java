package io.tidetable.gateway.pipeline;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.tidetable.gateway.limits.Budget;
import io.tidetable.gateway.request.Answer;
import io.tidetable.gateway.request.Call;
import io.tidetable.gateway.request.Failure;
import java.util.List;

/** What a {@link Listener} needs to know of HTTP or the Redis protocol. */
public interface Protocol {
    String name();

    /**
     * The handlers for a connection past the limit, or none if the protocol has no probes. They take one request, and
     * refuse it as {@code full} unless it asks how the node is: a supervisor ends a node that does not say.
     */
    default List<ChannelHandler> probeHandlers(Budget uploads, Failure full) {
        return List.of();
    }

    /** The handlers that turn a new connection's bytes into {@link Call}s, and its {@link Answer}s into bytes. */
    List<ChannelHandler> handlers(Channel channel, Budget uploads);

    /** The bytes for a client that is turned away before its first request. */
    byte[] turnAway(Failure failure);
}
