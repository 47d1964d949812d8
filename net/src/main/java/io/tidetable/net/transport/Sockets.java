package io.tidetable.net.transport;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** One of Netty's transports. */
public record Sockets(
        IoHandlerFactory io, Class<? extends ServerChannel> server, Class<? extends SocketChannel> client) {
    public static final Sockets NIO =
            new Sockets(NioIoHandler.newFactory(), NioServerSocketChannel.class, NioSocketChannel.class);
}
