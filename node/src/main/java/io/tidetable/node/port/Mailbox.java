package io.tidetable.node.port;

import io.netty.channel.EventLoop;
import io.tidetable.net.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Carries replies, and the work that makes them, from other threads to one event loop: one wake-up for many, and one write for each connection. */
final class Mailbox {
    private record Letter(ClientSession to, Runnable delivery) {}

    /** After this many the loop gets a turn at its sockets. */
    private static final int PER_TURN = 4096;

    private final EventLoop loop;
    private final EventLoop protocol;
    private final Queue<Letter> letters = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean due = new AtomicBoolean();
    private final List<ClientSession> touched = new ArrayList<>();

    Mailbox(EventLoop loop, EventLoop protocol) {
        this.loop = loop;
        this.protocol = protocol;
    }

    /** Bounded by the requests in flight. */
    void post(ClientSession to, Runnable delivery) {
        letters.add(new Letter(to, delivery));
        if (due.get() || !due.compareAndSet(false, true)) return;
        // The protocol thread answers a whole group commit in one task. Waking the loop at its first reply would split
        // it.
        if (protocol.inEventLoop()) Transport.submit(protocol, this::wake);
        else wake();
    }

    private void wake() {
        Transport.submit(loop, this::deliver);
    }

    private void deliver() {
        due.set(false);
        for (int i = 0; i < PER_TURN; i++) {
            Letter letter = letters.poll();
            if (letter == null) break;
            letter.delivery.run();
            touched.add(letter.to);
        }
        touched.forEach(ClientSession::flush);
        touched.clear();
        if (!letters.isEmpty() && due.compareAndSet(false, true)) {
            var _ = loop.schedule(this::deliver, 1, TimeUnit.NANOSECONDS);
        }
    }
}
