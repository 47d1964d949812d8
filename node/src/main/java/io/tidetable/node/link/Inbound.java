package io.tidetable.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.spi.Host;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/**
 * The receiver's end of a link's bytes. They are counted across connections, so a message that one connection began is
 * finished by the next, and bytes that come twice are skipped. It lives on one event loop.
 */
final class Inbound {
    /** Reading pauses while the protocol thread is this far behind. */
    private static final long UNDELIVERED_BYTES = 32 << 20;

    private final Peer from;
    private final Host host;
    private final BiConsumer<Peer, Envelope> receiver;
    private final Runnable fullnessChanged;
    /** The start of a message, in the buffers as they were read: a message is copied once, into its own arrays. */
    private final CompositeByteBuf unfinished = Unpooled.compositeBuffer(Integer.MAX_VALUE);

    private final AtomicLong undelivered = new AtomicLong();
    private long received;
    private boolean broken;

    /** @param fullnessChanged called on any thread, when {@link #full} may have changed */
    Inbound(Peer from, Host host, BiConsumer<Peer, Envelope> receiver, Runnable fullnessChanged) {
        this.from = from;
        this.host = host;
        this.receiver = receiver;
        this.fullnessChanged = fullnessChanged;
    }

    long received() {
        return received;
    }

    boolean full() {
        return undelivered.get() > UNDELIVERED_BYTES;
    }

    boolean midMessage() {
        return unfinished.isReadable();
    }

    /** Frees the start of a message. The sender still has all of it. */
    void dropUnfinished() {
        received -= unfinished.readableBytes();
        unfinished.skipBytes(unfinished.readableBytes()).discardReadComponents();
    }

    /** @param position at most {@link #received} */
    void take(long position, ByteBuf bytes) {
        long fresh = position + bytes.readableBytes() - received;
        if (fresh <= 0 || broken) return;
        received += fresh;
        bytes.skipBytes(bytes.readableBytes() - (int) fresh);
        if (midMessage()) {
            decode(unfinished.addComponent(true, bytes.retain()));
            unfinished.discardReadComponents();
        } else {
            decode(bytes);
            if (bytes.isReadable()) unfinished.addComponent(true, bytes.retain());
        }
    }

    private void decode(ByteBuf in) {
        int before = in.readableBytes();
        List<Envelope> messages = new ArrayList<>(2);
        try {
            for (Envelope next = Frames.decode(in); next != null; next = Frames.decode(in)) messages.add(next);
        } catch (RuntimeException | Error e) {
            broken = true;
            host.restart("cannot read a message from " + from + ": " + e);
            return;
        }
        if (!messages.isEmpty()) deliver(messages, before - in.readableBytes());
    }

    /** Each message is a task of its own, so that none is handled once an earlier one has ended the incarnation. */
    private void deliver(List<Envelope> messages, int bytes) {
        if (undelivered.addAndGet(bytes) > UNDELIVERED_BYTES) fullnessChanged.run();
        // The one that is handled last.
        int last = messages.size() - 1;
        for (int i = 0; i < messages.size(); i++) if (!messages.get(i).isUrgent()) last = i;
        for (int i = 0; i < messages.size(); i++) {
            Envelope message = messages.get(i);
            int freed = i == last ? bytes : 0;
            handOver(host, message, () -> {
                receiver.accept(from, message);
                if (freed > 0 && undelivered.getAndAdd(-freed) > UNDELIVERED_BYTES) fullnessChanged.run();
            });
        }
    }

    /** Gives the protocol thread the task that handles a message. */
    static void handOver(Host host, Envelope message, Runnable task) {
        if (message.isPulse()) task.run();
        else if (message.isUrgent()) host.executeUrgently(task);
        else host.execute(task);
    }
}
