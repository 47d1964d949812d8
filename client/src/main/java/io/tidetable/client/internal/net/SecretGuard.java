package io.tidetable.client.internal.net;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.tidetable.client.RefusedException;
import io.tidetable.wire.Refusal;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** Stops a connection without TLS from taking an account's secret off this machine, before anything is sent. */
final class SecretGuard extends ChannelOutboundHandlerAdapter {
    /** The address has been looked up by now, so a name counts as what it stands for. */
    @Override
    public void connect(
            ChannelHandlerContext context,
            SocketAddress remote,
            @Nullable SocketAddress local,
            ChannelPromise connected) {
        InetSocketAddress node = (InetSocketAddress) remote;
        if (node.getAddress().isLoopbackAddress() || node.getAddress().isAnyLocalAddress()) {
            var unused = context.connect(remote, local, connected);
            return;
        }
        connected.tryFailure(
                new RefusedException(
                        Refusal.UNAUTHENTICATED,
                        "without TLS, the account's secret would go to " + node.getHostString()
                                + " in clear: give the cluster's authority.pem with --ca, or ClientOptions.withTrustedAuthority"));
    }
}
