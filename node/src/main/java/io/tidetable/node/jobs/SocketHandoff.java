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
import io.tidetable.node.process.NativeFolder;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Passes a client's socket from a node to a child, over a Unix socket. The client then talks to the child
 * directly: the node copies none of its bytes, and a pause of the node delays none.
 */
public final class SocketHandoff {
    private static final String PROPERTY = "tidetable.handoff";

    /** It sets this node's sockets apart from those of nodes in other containers, whose children may have the same ids. */
    private static final String NODE_TOKEN =
            System.getProperty(PROPERTY, UUID.randomUUID().toString());

    static final String CHILD_OPTION = "-D" + PROPERTY + "=" + NODE_TOKEN;

    private SocketHandoff() {}

    static Optional<String> obstacle() {
        if (Epoll.isAvailable()) return Optional.empty();
        return Optional.of(
                System.getProperty("os.name").equals("Linux")
                        ? "it could not load Netty's native library (%s). %s"
                                .formatted(Epoll.unavailabilityCause(), NativeFolder.advice())
                        : "they need Linux");
    }

    /** In the node. Its own copy of the socket is closed in any case, so a client whose job is down is hung up on. */
    static void give(Channel client, long childPid) {
        var _ = client.deregister().addListener(_ -> {
            ChannelFuture connecting = new Bootstrap()
                    .group(client.eventLoop())
                    .channel(EpollDomainSocketChannel.class)
                    .handler(new Closer())
                    .connect(addressOf(childPid));
            var _ = connecting.addListener(_ -> {
                ChannelFuture sent = connecting.isSuccess() && leadsTo(connecting.channel(), childPid)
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
        long nodePid = ProcessHandle.current().parent().map(ProcessHandle::pid).orElse(-1L);
        ChannelFuture bound = new ServerBootstrap()
                .group(loops)
                .channel(EpollServerDomainSocketChannel.class)
                .childOption(UnixChannelOption.DOMAIN_SOCKET_READ_MODE, DomainSocketReadMode.FILE_DESCRIPTORS)
                .childHandler(new Closer() {
                    @Override
                    public void channelActive(ChannelHandlerContext context) {
                        if (leadsTo(context.channel(), nodePid)) return;
                        var _ = context.close();
                    }

                    @Override
                    public void channelRead(ChannelHandlerContext context, Object socket) {
                        unregistered.accept(new EpollSocketChannel(((FileDescriptor) socket).intValue()));
                        var _ = context.close();
                    }
                })
                .bind(addressOf(ProcessHandle.current().pid()))
                .awaitUninterruptibly();
        if (!bound.isSuccess()) throw new IOException("cannot listen for the node's clients", bound.cause());
    }

    /** An abstract address, which has no file that could be lost. It has no permissions either, so each side checks the other. */
    private static DomainSocketAddress addressOf(long childPid) {
        return new DomainSocketAddress("\0tidetable-" + NODE_TOKEN + "-" + childPid);
    }

    private static boolean leadsTo(Channel socket, long pid) {
        try {
            return ((EpollDomainSocketChannel) socket).peerCredentials().pid() == pid;
        } catch (IOException _) {
            return false;
        }
    }

    @ChannelHandler.Sharable
    private static class Closer extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
