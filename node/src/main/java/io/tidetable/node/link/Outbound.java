package io.tidetable.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.port.Host;
import io.tidetable.core.port.Lane;
import io.tidetable.node.net.Transport;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Everything sent to one peer in one lane. A connection that falls silent is kept while another is dialled beside it,
 * and whichever answers first goes on. Only {@link #send}, {@link #open} and the getters may be called off its loop.
 */
final class Outbound implements Redialler.Owner {
    private static final long TICK_MILLIS = 100;
    private static final long SILENCE_MILLIS = Inbound.ACK_MILLIS + 200;
    /** Where TCP sees no loss, the peer is probably just busy, and a handshake from every node would make it busier. */
    private static final long LOSSLESS_SILENCE_MILLIS = 2_000;
    /** The protocol gives up on a stalled peer long before this many messages wait. */
    private static final int MAX_QUEUED = 1 << 20;

    private final EventLoop loop;
    private final Dial.Route route;
    private final Host host;
    private final Death gone;
    private final Redialler redialler;
    private final Queue<Envelope> queue = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queued = new AtomicInteger();
    private final AtomicBoolean pumpDue = new AtomicBoolean();
    private final SendWindow window = new SendWindow(this::take);
    private @Nullable Channel channel;
    private boolean ticking;
    private boolean closed;
    /** Counted in ticks, so that a pause of this process is not blamed on the peer. */
    private volatile long stalledMillis;
    /** Unlike a stall, silence ends with a new connection, even one that carries nothing. */
    private long silentMillis;

    /** @param gone shared by the peer's lanes */
    Outbound(EventLoop loop, Dial.Route route, Host host, Death gone) {
        this.loop = loop;
        this.route = route;
        this.host = host;
        this.gone = gone;
        redialler = new Redialler(loop, route, this);
    }

    void send(Envelope message) {
        if (queued.incrementAndGet() > MAX_QUEUED) host.restart("too many messages wait for " + route.address());
        queue.add(message);
        open();
    }

    /** Pumps after the tasks that the loop already has, so that one write carries all that they send. */
    void open() {
        if (!pumpDue.get() && pumpDue.compareAndSet(false, true))
            Transport.submit(loop, () -> {
                pumpDue.set(false);
                pump();
            });
    }

    long stalledNanos() {
        return TimeUnit.MILLISECONDS.toNanos(stalledMillis);
    }

    EventLoop loop() {
        return loop;
    }

    void close() {
        closed = true;
        redialler.stop();
        replace(null);
        queue.clear();
        window.close();
    }

    @Override
    public void connected(Channel connection, long received) {
        gone.disprove();
        silentMillis = 0;
        replace(connection);
        connection.pipeline().addLast(new Acknowledgements(count -> {
            if (connection.equals(channel)) acknowledged(count);
        }));
        var _ = connection.closeFuture().addListener(_ -> {
            if (!connection.equals(channel)) return;
            channel = null;
            if (wantsConnection()) redialler.start();
        });
        guarded(() -> {
            if (window.resume(received)) stalledMillis = 0;
        });
        pump();
    }

    @Override
    public void foundGone() {
        gone.note();
    }

    /** The prompt lane stays connected even when idle, since that is how a peer's death is noticed. */
    @Override
    public boolean wantsConnection() {
        return !closed && (isWaiting() || (route.lane() == Lane.PROMPT && !gone.noted()));
    }

    private void pump() {
        if (closed) return;
        Channel connection = channel;
        if (connection == null) redialler.start();
        else
            guarded(() -> {
                for (ByteBuf bytes = window.next(); bytes != null; bytes = window.next()) {
                    var _ = connection.write(bytes, connection.voidPromise());
                }
                connection.flush();
            });
        if (!ticking && isWaiting()) tickLater();
    }

    private void acknowledged(long received) {
        if (!window.acknowledge(received)) return;
        stalledMillis = silentMillis = 0;
        redialler.stop();
        pump();
    }

    private void tickLater() {
        ticking = true;
        var _ = loop.schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // only the loop writes it
    private void tick() {
        ticking = false;
        if (closed || !isWaiting()) return;
        stalledMillis += TICK_MILLIS;
        silentMillis += TICK_MILLIS;
        if (seemsBroken()) redialler.start();
        tickLater();
    }

    private boolean seemsBroken() {
        if (silentMillis < SILENCE_MILLIS) return false;
        return silentMillis >= LOSSLESS_SILENCE_MILLIS || channel == null || !Transport.seesNoLoss(channel);
    }

    private boolean isWaiting() {
        return !window.isEmpty() || !queue.isEmpty();
    }

    private @Nullable Envelope take() {
        Envelope message = queue.poll();
        if (message != null) queued.decrementAndGet();
        return message;
    }

    private void replace(@Nullable Channel connection) {
        Channel old = channel;
        channel = connection;
        if (old != null) {
            var _ = old.close();
        }
    }

    /** A message that cannot be sent breaks the promise of delivery, which only a new incarnation is free of. */
    private void guarded(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | Error e) {
            close();
            host.restart("cannot send to " + route.address() + ": " + e);
        }
    }
}
