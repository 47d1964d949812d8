package io.tidetable.net.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;

/** Netty's transport for this platform: epoll on Linux, NIO elsewhere. */
public final class Transport {
    public static final Sockets SOCKETS = Epoll.isAvailable()
            ? new Sockets(EpollIoHandler.newFactory(), EpollServerSocketChannel.class, EpollSocketChannel.class)
            : Sockets.NIO;

    /** Some load balancers drop a connection after four idle minutes. */
    private static final int IDLE_SECONDS = 120;

    private Transport() {}

    public static EventLoopGroup loops(String name, int threads) {
        return new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory(name, true), SOCKETS.io());
    }

    public static Class<? extends Channel> socket() {
        return SOCKETS.client();
    }

    public static Class<? extends ServerChannel> serverSocket() {
        return SOCKETS.server();
    }

    /** Has TCP probe a client's idle connection often enough to keep it open through a load balancer. Linux would wait two hours. */
    public static void keepAlive(Channel channel) {
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config()
                .setOption(
                        channel instanceof EpollSocketChannel
                                ? EpollChannelOption.TCP_KEEPIDLE
                                : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
                        IDLE_SECONDS);
    }

    /** Whether the connection is open and TCP is not backing off; false on a platform that does not say. */
    public static boolean seesNoLoss(Channel channel) {
        try {
            // Netty asks the kernel by the descriptor's number, which another socket may have once this one is closed.
            return channel instanceof EpollSocketChannel socket
                    && socket.isOpen()
                    && socket.tcpInfo().backoff() == 0;
        } catch (ChannelException closed) {
            return false;
        }
    }

    /** Closes the loops' connections, and waits a little for their threads to end. */
    public static void stop(EventLoopGroup loops) {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }

    /** Moves a connection to another loop, and goes on there. Netty closes one that it cannot register, as when that loop has ended. */
    public static void move(Channel channel, EventLoop loop, Runnable then) {
        var _ = channel.deregister().addListener(_ -> {
            var _ = loop.register(channel).addListener(registered -> {
                if (registered.isSuccess()) then.run();
            });
        });
    }

    /** Closes a connection, unless the result is cancelled first. */
    public static Future<?> closeAfter(Channel channel, long seconds) {
        Runnable close = () -> {
            var _ = channel.close();
        };
        return channel.eventLoop().schedule(close, seconds, TimeUnit.SECONDS);
    }

    /** Hands a task to a loop. One that has stopped has closed its connections, so nothing is left to do there. */
    public static void submit(Executor loop, Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException stopped) {
            // See above.
        }
    }
}
