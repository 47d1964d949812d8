package io.tidetable.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.tidetable.core.message.Envelope;
import io.tidetable.net.transport.Transport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Discovery messages to whoever listens at one address. A joining node repeats them often, so they share a connection, but what a
 * broken one carried is not sent again. Only {@link #send} may be called off its loop.
 */
final class DiscoveryLine implements Redialler.Owner {
    /** Older discovery messages give way to newer ones. */
    private static final int WAITING = 8;

    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(Link.ACK_MILLIS + 400);
    private static final long IDLE_SECONDS = 3;

    private final EventLoop loop;
    private final Redialler redialler;
    private final Deque<Envelope> waiting = new ArrayDeque<>();
    private @Nullable Channel channel;
    private @Nullable Future<?> hangUp;
    private long sent;
    private long acknowledged;
    private long progressNanos;

    DiscoveryLine(EventLoop loop, Dial.Route route) {
        this.loop = loop;
        redialler = new Redialler(loop, route, this);
    }

    void send(Envelope message) {
        Transport.submit(loop, () -> {
            if (waiting.size() == WAITING) waiting.removeFirst();
            waiting.addLast(message);
            if (sent > acknowledged && System.nanoTime() - progressNanos > SILENCE_NANOS) disconnect();
            if (channel != null && channel.isActive()) write(channel);
            else redialler.start();
            if (hangUp != null) hangUp.cancel(false);
            hangUp = loop.schedule(this::giveUp, IDLE_SECONDS, TimeUnit.SECONDS);
        });
    }

    @Override
    public long received() {
        return 0;
    }

    @Override
    public void connected(Channel connection, long received) {
        disconnect();
        channel = connection;
        connection.pipeline().addLast(new Segments(new Segments.Listener() {
            @Override
            public void acknowledged(long count) {
                if (!connection.equals(channel)) return;
                acknowledged = count;
                progressNanos = System.nanoTime();
            }

            @Override
            public void arrived(long position, ByteBuf bytes) {}
        }));
        write(connection);
    }

    @Override
    public void foundGone() {
        waiting.clear();
    }

    @Override
    public boolean wantsConnection() {
        return !waiting.isEmpty();
    }

    private void write(Channel connection) {
        if (sent == acknowledged) progressNanos = System.nanoTime();
        for (ByteBuf bytes = Frames.encode(waiting::poll); bytes != null; bytes = Frames.encode(waiting::poll)) {
            int length = bytes.readableBytes() - Segments.HEADER_BYTES;
            var _ = connection.writeAndFlush(Segments.stamp(bytes, 0, sent, length));
            sent += length;
        }
    }

    private void giveUp() {
        waiting.clear();
        disconnect();
    }

    private void disconnect() {
        if (channel != null) {
            var _ = channel.close();
        }
        channel = null;
        sent = acknowledged = 0;
    }
}
