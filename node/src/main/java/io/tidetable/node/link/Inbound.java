package io.tidetable.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.port.Host;
import io.tidetable.core.port.Peer;
import io.tidetable.node.net.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/**
 * Everything received from one peer in one lane. Bytes are counted across connections, so a message that one connection
 * began is finished by the next, and bytes that come twice are skipped. It lives on one event loop.
 */
final class Inbound {
    static final long ACK_MILLIS = 100;
    private static final int ACK_BYTES = 1 << 20;
    /** Reading pauses while the protocol thread is this far behind. */
    private static final long UNDELIVERED_BYTES = 32 << 20;

    private static final long KEEP_UNFINISHED_SECONDS = 10;

    private final EventLoop loop;
    private final Peer from;
    private final Host host;
    private final BiConsumer<Peer, Envelope> receiver;
    /** The buffers as they were read: a message is copied once, into its own arrays. */
    private final CompositeByteBuf unfinished = Unpooled.compositeBuffer(Integer.MAX_VALUE);
    /** Oldest first. */
    private final List<Connection> connections = new ArrayList<>();

    private final AtomicLong undelivered = new AtomicLong();
    private long received;
    private boolean broken;

    Inbound(EventLoop loop, Peer from, Host host, BiConsumer<Peer, Envelope> receiver) {
        this.loop = loop;
        this.from = from;
        this.host = host;
        this.receiver = receiver;
    }

    long received() {
        return received;
    }

    EventLoop loop() {
        return loop;
    }

    /** The handler for a connection whose dialler is told to go on from {@link #received}. */
    ChannelHandler attach(Channel channel) {
        Connection connection = new Connection(channel);
        connections.add(connection);
        var _ = channel.closeFuture().addListener(_ -> detach(connection));
        pace();
        return connection;
    }

    /** A peer that is alive dials again. One whose machine has died would never close them. */
    void disconnect() {
        List.copyOf(connections).forEach(Connection::close);
    }

    /** Frees the start of a message. The sender still has all of it. */
    void dropUnfinished() {
        if (!connections.isEmpty()) return;
        received -= unfinished.readableBytes();
        unfinished.skipBytes(unfinished.readableBytes()).discardReadComponents();
    }

    private void detach(Connection connection) {
        connections.remove(connection);
        if (unfinished.isReadable() && !loop.isShuttingDown()) {
            var _ = loop.schedule(this::dropUnfinished, KEEP_UNFINISHED_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void take(ByteBuf bytes) {
        received += bytes.readableBytes();
        unfinished.addComponent(true, bytes);
        int before = unfinished.readableBytes();
        List<Envelope> messages = new ArrayList<>();
        try {
            for (Envelope next = Frames.decode(unfinished); next != null; next = Frames.decode(unfinished))
                messages.add(next);
        } catch (RuntimeException | Error e) {
            broken = true;
            host.restart("cannot read a message from " + from + ": " + e);
            return;
        }
        if (messages.isEmpty()) return;
        deliver(messages, before - unfinished.readableBytes());
        unfinished.discardReadComponents();
    }

    private void deliver(List<Envelope> messages, int bytes) {
        if (undelivered.addAndGet(bytes) > UNDELIVERED_BYTES) pace();
        for (Envelope message : messages) host.execute(() -> receiver.accept(from, message));
        host.execute(() -> {
            if (undelivered.getAndAdd(-bytes) > UNDELIVERED_BYTES) Transport.submit(loop, this::pace);
        });
    }

    private void pace() {
        boolean read = undelivered.get() <= UNDELIVERED_BYTES;
        for (Connection connection : connections) connection.channel.config().setAutoRead(read);
    }

    private final class Connection extends ChannelInboundHandlerAdapter {
        private final Channel channel;
        private long position = received;
        private long acknowledged = received;
        private boolean acknowledgementDue;

        Connection(Channel channel) {
            this.channel = channel;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            position += bytes.readableBytes();
            long fresh = position - received;
            if (fresh <= 0 || broken || !connections.contains(this)) bytes.release();
            else take(bytes.skipBytes(bytes.readableBytes() - (int) fresh));
            // A dialler writes to one connection only, so it has given up those that it made earlier.
            while (connections.indexOf(this) > 0) connections.removeFirst().close();
            if (position - acknowledged >= ACK_BYTES) acknowledge();
            else if (!acknowledgementDue) acknowledgeLater();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            close();
        }

        void close() {
            var _ = channel.close();
        }

        private void acknowledgeLater() {
            acknowledgementDue = true;
            Runnable task = () -> {
                acknowledgementDue = false;
                acknowledge();
            };
            var _ = loop.schedule(task, ACK_MILLIS, TimeUnit.MILLISECONDS);
        }

        private void acknowledge() {
            if (position == acknowledged || !channel.isActive()) return;
            acknowledged = position;
            var _ = channel.writeAndFlush(channel.alloc().ioBuffer(Long.BYTES).writeLong(position));
        }
    }
}
