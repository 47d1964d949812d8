package io.tidetable.node.link;

import io.netty.channel.Channel;
import io.tidetable.core.message.Envelope;
import io.tidetable.net.transport.Transport;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What a link has still to get across, and for how long it has tried. Only {@link #add} and {@link #stalledNanos} may be called off its loop. */
final class Outbound {
    /** The protocol gives up on a stalled peer long before this many messages wait. */
    private static final int MAX_QUEUED = 1 << 20;

    private static final long SILENCE_MILLIS = 300;
    /** Where TCP sees no loss, the peer is probably just busy, and a handshake from every node would make it busier. */
    private static final long LOSSLESS_SILENCE_MILLIS = 2_000;
    /** A wait this long is usual, since the peer holds its acknowledgement back. */
    private static final long USUAL_WAIT_MILLIS = Link.ACK_MILLIS + 2 * Link.TICK_MILLIS;

    private final Queue<Envelope> queue = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queued = new AtomicInteger();
    private final SendWindow window = new SendWindow(this::take);
    /** Counted in ticks, so that a pause of this process is not blamed on the peer. */
    private volatile long waitedMillis;
    /** Unlike a stall, silence ends with a new connection, even one that carries nothing. */
    private long silentMillis;

    /** @return false if too many wait */
    boolean add(Envelope message) {
        queue.add(message);
        return queued.incrementAndGet() <= MAX_QUEUED;
    }

    /** @return whether anything was written, and so carries the acknowledgement */
    boolean write(Channel channel, long received) {
        boolean any = false;
        while (window.writeNext(channel, received)) any = true;
        return any;
    }

    /** @return whether that is news */
    boolean acknowledge(long received) {
        if (!window.acknowledge(received)) return false;
        waitedMillis = silentMillis = 0;
        return true;
    }

    void resume(long received) {
        silentMillis = 0;
        if (window.resume(received)) waitedMillis = 0;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // only the loop writes it
    void waited(long millis) {
        waitedMillis += millis;
        silentMillis += millis;
    }

    long stalledNanos() {
        long waited = waitedMillis;
        return waited <= USUAL_WAIT_MILLIS ? 0 : TimeUnit.MILLISECONDS.toNanos(waited);
    }

    boolean seemsBroken(Channel channel) {
        return silentMillis >= LOSSLESS_SILENCE_MILLIS
                || (silentMillis >= SILENCE_MILLIS && !Transport.seesNoLoss(channel));
    }

    boolean isWaiting() {
        return !window.isEmpty() || !queue.isEmpty();
    }

    void close() {
        queue.clear();
        window.close();
    }

    private @Nullable Envelope take() {
        Envelope message = queue.poll();
        if (message != null) queued.decrementAndGet();
        return message;
    }
}
