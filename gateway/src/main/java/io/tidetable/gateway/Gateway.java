package io.tidetable.gateway;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** A node's HTTP and Redis ports. It starts before the cluster serves, and outlives the node's incarnations. */
public final class Gateway implements AutoCloseable {
    private final EventLoopGroup loops;
    private final Channel http;
    private final Channel resp;

    private Gateway(EventLoopGroup loops, Channel http, Channel resp) {
        this.loops = loops;
        this.http = http;
        this.resp = resp;
    }

    /** @throws IOException if a port cannot be bound */
    public static Gateway start(GatewayConfig config) throws IOException {
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try {
            return new Gateway(loops, listen(loops, config.http()), listen(loops, config.resp()));
        } catch (IOException e) {
            var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
            throw e;
        }
    }

    public InetSocketAddress httpAddress() {
        return (InetSocketAddress) http.localAddress();
    }

    public InetSocketAddress respAddress() {
        return (InetSocketAddress) resp.localAddress();
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static Channel listen(EventLoopGroup loops, InetSocketAddress address) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(loops)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        var _ = channel.close();
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess())
            throw new IOException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
        return bound.channel();
    }
}
