package io.tidetable.client.internal;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;

/** Decides when the requests written to a client's links leave: at the end of the loop's turn, unless they are held. Event loop only. */
final class Packets {
    private record Unsent(Link link, long heldAtStep) {}

    private final EventLoop loop;
    private final Deque<Unsent> unsent = new ArrayDeque<>();
    private long step;
    private boolean holding;
    private boolean sendQueued;

    Packets(EventLoop loop) {
        this.loop = loop;
    }

    /** @param first whether the link had nothing unsent before */
    void written(Link link, boolean first) {
        if (first) unsent.add(new Unsent(link, step));
        if (holding || sendQueued) return;
        sendQueued = true;
        loop.execute(() -> {
            sendQueued = false;
            sendHeldFor(0);
        });
    }

    /** Starts a new step, and holds what the task writes. */
    void hold(Runnable writes) {
        step++;
        holding = true;
        try {
            writes.run();
        } finally {
            holding = false;
        }
    }

    /** Sends each link's requests whose oldest has been held for that many steps. */
    void sendHeldFor(int steps) {
        while (!unsent.isEmpty() && step - unsent.getFirst().heldAtStep >= steps)
            unsent.removeFirst().link.flush();
    }
}
