package io.tidetable.gateway.serve;

import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Says when a connection's calls start, and when its answers leave. Called on the connection's thread. */
interface Turns {
    /** @param call starts the call, and gives what completes with it */
    void start(Operation operation, Supplier<CompletableFuture<?>> call);

    /** Starts a read that has had its turn already, and holds up those behind it. */
    void repeat(Supplier<CompletableFuture<?>> read);

    void flush(ChannelHandlerContext connection);
}
