package io.tidetable.bench.gateway;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.tidetable.bench.load.Side;
import io.tidetable.bench.load.Target;
import io.tidetable.client.ReadResult;
import io.tidetable.client.Schema;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One reader's connections to a node's Redis or HTTP port. As stock clients do, it pipelines Redis reads on one connection, and
 * gives each HTTP read a connection of a pool, or has it wait for one. Event loop only, once it is connected.
 */
public final class PortClient implements AutoCloseable {
    /** A read, and where its answer goes. */
    record Asked(Target target, boolean checked, CompletableFuture<ReadResult> answer) {}

    private final Dialect dialect;
    private final Function<Side, Schema> tables;
    private final Bootstrap bootstrap;
    private final InetSocketAddress address;
    private final @Nullable SslContext tls;
    private final Queue<Asked> unsent = new ArrayDeque<>();

    /** Those that can take a read, the one that was used last on top. */
    private final Deque<PortConnection> free = new ConcurrentLinkedDeque<>();

    private final ChannelGroup channels;

    public PortClient(
            Dialect dialect,
            Function<Side, Schema> tables,
            InetSocketAddress node,
            @Nullable SslContext tls,
            EventLoop loop) {
        this.dialect = dialect;
        this.tables = tables;
        this.tls = tls;
        address = new InetSocketAddress(node.getHostString(), node.getPort() + dialect.portOffset());
        bootstrap = new Bootstrap().group(loop).channel(NioSocketChannel.class);
        channels = new DefaultChannelGroup(loop, true);
        for (int i = 0; i < dialect.connections(); i++) connect().syncUninterruptibly();
    }

    /** An answer that is not checked has an empty row in place of its own. */
    public CompletableFuture<ReadResult> get(Target target, boolean checked) {
        var asked = new Asked(target, checked, new CompletableFuture<>());
        unsent.add(asked);
        return asked.answer;
    }

    public void flush() {
        while (!unsent.isEmpty() && !free.isEmpty()) {
            if (dialect.pipelines() || free.getFirst().isClosed())
                free.getFirst().send(unsent, unsent.size());
            else free.removeFirst().send(unsent, 1);
        }
    }

    @Override
    public void close() {
        var _ = channels.close();
    }

    private ChannelFuture connect() {
        var connection = new PortConnection(dialect, tables, this::onIdle);
        return bootstrap
                .clone()
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel opened) {
                        if (tls != null)
                            opened.pipeline()
                                    .addLast(
                                            tls.newHandler(opened.alloc(), address.getHostString(), address.getPort()));
                        opened.pipeline().addLast(connection);
                        channels.add(opened);
                        free.addLast(connection);
                        var _ = opened.closeFuture().addListener(_ -> onClosed(connection));
                    }
                })
                .connect(address);
    }

    private void onIdle(PortConnection connection) {
        if (dialect.pipelines()) return;
        free.addFirst(connection);
        flush();
    }

    /** The reader stays with its node. A closed connection is kept, and fails each read that it is given. */
    private void onClosed(PortConnection connection) {
        if (!free.contains(connection)) onIdle(connection);
    }
}
