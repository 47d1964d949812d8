package io.tidetable.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.spi.Host;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.net.transport.Transport;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The link of one traffic class between this node and one peer, in both directions, over one connection that either may dial. A connection that
 * falls silent is kept while another is dialled beside it, and whichever answers first goes on. Only {@link #send},
 * {@link #keepOpen} and the getters may be called off its loop.
 */
final class Link implements Redialler.Owner, Segments.Listener {
    static final long TICK_MILLIS = 100;
    /** How long an acknowledgement waits for a ride. Nodes that talk once an epoch then need no packets for them. */
    static final long ACK_MILLIS = 700;

    private static final int ACK_BYTES = 1 << 20;
    private static final long KEEP_UNFINISHED_SECONDS = 10;

    private final EventLoop loop;
    private final Dial.Route route;
    private final Host host;
    private final Death death;
    private final Redialler redialler;
    private final Inbound inbound;
    private final Outbound outbound = new Outbound();
    private final AtomicBoolean pumpDue = new AtomicBoolean();
    private @Nullable Channel channel;
    /** Ends the wait for the rest of a message. A new connection cancels it, or a flapping link would never finish a large one. */
    private @Nullable Future<?> givingUp;

    private volatile boolean opened;
    private boolean closed;
    private boolean ticking;
    /** The last acknowledgement that the peer was sent. */
    private long told;

    private long untoldMillis;

    /** @param death shared by all links to the peer */
    Link(EventLoop loop, Dial.Route route, Peer peer, Host host, BiConsumer<Peer, Envelope> receiver, Death death) {
        this.loop = loop;
        this.route = route;
        this.host = host;
        this.death = death;
        redialler = new Redialler(loop, route, this);
        inbound = new Inbound(peer, host, receiver, () -> Transport.submit(loop, this::pace));
    }

    void send(Envelope message) {
        if (!outbound.add(message)) host.restart("too many messages wait for " + route.address());
        pumpSoon();
    }

    void keepOpen() {
        if (!opened) pumpSoon();
    }

    /** Pumps after the tasks that the loop already has, so that one write carries all that they send. */
    private void pumpSoon() {
        if (!opened) opened = true;
        if (!pumpDue.get() && pumpDue.compareAndSet(false, true)) Transport.submit(loop, this::pumpIfDue);
    }

    /** On its loop. */
    void pumpIfDue() {
        if (pumpDue.getAndSet(false)) pump();
    }

    long stalledNanos() {
        return outbound.stalledNanos();
    }

    EventLoop loop() {
        return loop;
    }

    /** Ends the sending for good, and hangs up. A peer that is alive dials again, and is still heard. */
    void close() {
        closed = true;
        redialler.stop();
        outbound.close();
        replace(null);
    }

    void dropUnfinished() {
        if (channel == null) inbound.dropUnfinished();
    }

    /** When both dial at once, each would give up its own connection for the other's. So the lower incarnation's wins. */
    boolean prefersOwnDial() {
        return route.self().incarnation() < route.incarnation() && redialler.accepted();
    }

    @Override
    public long received() {
        return inbound.received();
    }

    @Override
    public void connected(Channel connection, long received) {
        redialler.stop();
        death.disprove();
        if (givingUp != null) givingUp.cancel(false);
        givingUp = null;
        replace(connection);
        connection.pipeline().addLast(new Segments(this));
        var _ = connection.closeFuture().addListener(_ -> lost(connection));
        if (!closed) outbound.resume(received);
        // The old connection may have lost it.
        told = -1;
        pace();
        // Not yet, since the handshake's handler is still in place, and would close the connection if the write failed.
        Transport.submit(loop, this::pump);
    }

    @Override
    public void foundGone() {
        death.note();
    }

    /** An idle link stays connected: the prompt one to notice a death, and the epochs' so that a failover needs no handshakes. */
    @Override
    public boolean wantsConnection() {
        return !closed
                && (outbound.isWaiting() || (opened && route.trafficClass() != TrafficClass.BULK && !death.noted()));
    }

    @Override
    public void acknowledged(long received) {
        if (!outbound.acknowledge(received)) return;
        redialler.stop();
        pump();
    }

    @Override
    public void arrived(long position, ByteBuf bytes) {
        // An unfinished message was dropped during the handshake. The next handshake says so.
        if (position > received()) replace(null);
        else inbound.take(position, bytes);
        if (received() - told >= ACK_BYTES) acknowledge();
        tickLater();
    }

    private void lost(Channel connection) {
        if (connection.equals(channel)) channel = null;
        if (channel != null || loop.isShuttingDown()) return;
        if (wantsConnection()) redialler.start();
        if (inbound.midMessage() && givingUp == null)
            givingUp = loop.schedule(this::dropUnfinished, KEEP_UNFINISHED_SECONDS, TimeUnit.SECONDS);
    }

    private void pump() {
        if (closed) return;
        Channel connection = channel;
        try {
            if (connection == null) redialler.start();
            else if (outbound.write(connection, received())) flush(connection);
        } catch (RuntimeException | Error e) {
            // A message that cannot be sent breaks the promise of delivery, which only a new incarnation is free of.
            close();
            host.restart("cannot send to " + route.address() + ": " + e);
        }
        tickLater();
    }

    private void acknowledge() {
        Channel connection = channel;
        if (connection == null) return;
        var _ = connection.write(Segments.header(received(), 0, 0), connection.voidPromise());
        flush(connection);
    }

    private void flush(Channel connection) {
        told = received();
        untoldMillis = 0;
        connection.flush();
    }

    private boolean owesAcknowledgement() {
        return channel != null && told != received();
    }

    /** All links tick at the same moments, so that they wake their loop once. */
    private void tickLater() {
        if (ticking || !(owesAcknowledgement() || (!closed && outbound.isWaiting()))) return;
        ticking = true;
        long period = TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS);
        var _ = loop.schedule(this::tick, period - Math.floorMod(System.nanoTime(), period), TimeUnit.NANOSECONDS);
    }

    private void tick() {
        ticking = false;
        if (owesAcknowledgement()) untoldMillis += TICK_MILLIS;
        if (untoldMillis >= ACK_MILLIS) acknowledge();
        // While this node reads nothing, it cannot hear the peer's acknowledgements.
        if (!closed && outbound.isWaiting() && !inbound.full()) {
            outbound.waited(TICK_MILLIS);
            if (channel == null || outbound.seemsBroken(channel)) redialler.start();
        }
        tickLater();
    }

    private void pace() {
        if (channel != null) channel.config().setAutoRead(!inbound.full());
    }

    private void replace(@Nullable Channel connection) {
        Channel old = channel;
        channel = connection;
        if (old != null) {
            var _ = old.close();
        }
    }
}
