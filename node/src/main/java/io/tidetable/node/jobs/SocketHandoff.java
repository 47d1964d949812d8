package io.tidetable.node.jobs;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.DomainSocketReadMode;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import io.netty.channel.unix.UnixChannelOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Passes a client's socket from a node to a child, over a Unix socket in the child's folder. The client then talks to the child
 * directly: the node copies none of its bytes, and a pause of the node delays none.
 */
public final class SocketHandoff {
    /** Relative to the child's working directory, since the path of a Unix socket has 107 bytes at most. */
    private static final String FILE = "clients.socket";

    private SocketHandoff() {}

    static boolean isPossible() {
        return Epoll.isAvailable();
    }

    /** In the node. Its own copy of the socket is closed in any case, so a client whose job is down is hung up on. */
    static void give(Channel client, long childPid) {
        var _ = client.deregister().addListener(_ -> {
            ChannelFuture connecting = new Bootstrap()
                    .group(client.eventLoop())
                    .channel(EpollDomainSocketChannel.class)
                    .handler(new Closer())
                    .connect(new DomainSocketAddress("/proc/" + childPid + "/cwd/" + FILE));
            var _ = connecting.addListener(_ -> {
                ChannelFuture sent = connecting.isSuccess()
                        ? connecting
                                .channel()
                                .writeAndFlush(((UnixChannel) client).fd())
                                .addListener(ChannelFutureListener.CLOSE)
                        : connecting;
                var _ = sent.addListener(_ -> {
                    var _ = client.close();
                });
            });
        });
    }

    /** In the child. It listens until the loops end. */
    public static void receive(EventLoopGroup loops, Consumer<Channel> unregistered) throws IOException {
        Files.deleteIfExists(Path.of(FILE));
        ChannelFuture bound = new ServerBootstrap()
                .group(loops)
                .channel(EpollServerDomainSocketChannel.class)
                .childOption(UnixChannelOption.DOMAIN_SOCKET_READ_MODE, DomainSocketReadMode.FILE_DESCRIPTORS)
                .childHandler(new Closer() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object socket) {
                        unregistered.accept(new EpollSocketChannel(((FileDescriptor) socket).intValue()));
                        var _ = context.close();
                    }
                })
                .bind(new DomainSocketAddress(FILE))
                .awaitUninterruptibly();
        if (!bound.isSuccess())
            throw new IOException("cannot listen on " + Path.of(FILE).toAbsolutePath(), bound.cause());
    }

    @ChannelHandler.Sharable
    private static class Closer extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
