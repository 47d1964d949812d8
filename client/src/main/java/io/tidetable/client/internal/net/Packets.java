package io.tidetable.client.internal.net;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntSupplier;

/** Decides when the requests written to a client's links leave: at the end of the loop's turn, unless they are held. Event loop only. */
final class Packets {
    /** The steps in a gathering period. */
    static final int STEPS = 5;

    /** A link is swamped if it gets this many times its share of the requests. */
    private static final int SWAMPED_SHARES = 4;

    /** Recent requests for each step, of one link or of all. */
    static final class Rate {
        private static final double KEPT_PER_STEP = 15.0 / 16;

        private double perStep;
        private long atStep;

        /** Counts a request, and says whether another is likely to follow within a gathering period. */
        boolean count(long step) {
            if (step > atStep) perStep *= Math.pow(KEPT_PER_STEP, (double) (step - atStep));
            atStep = step;
            boolean companyLikely = perStep * STEPS >= 1;
            perStep += 1 - KEPT_PER_STEP;
            return companyLikely;
        }

        /** Whether its node has a hot key. Call just after both have counted a request. */
        boolean swamped(Rate all, int nodes) {
            return perStep * nodes > SWAMPED_SHARES * all.perStep;
        }
    }

    private record Unsent(Link link, long heldAtStep) {}

    private final EventLoop loop;
    private final IntSupplier nodes;
    private final Rate all = new Rate();
    private final Deque<Unsent> unsent = new ArrayDeque<>();
    private final Deque<Unsent> swamped = new ArrayDeque<>();
    private final List<Link> lonely = new ArrayList<>();
    private long step;
    private boolean holding;
    private boolean sendQueued;

    Packets(EventLoop loop, IntSupplier nodes) {
        this.loop = loop;
        this.nodes = nodes;
    }

    /** @param first whether the link had nothing unsent before */
    void written(Link link, boolean first) {
        boolean alone = holding && !link.rate().count(step);
        if (holding) all.count(step);
        if (first && alone) lonely.add(link);
        else if (first && holding && link.rate().swamped(all, nodes.getAsInt())) swamped.add(new Unsent(link, step));
        else if (first) unsent.add(new Unsent(link, step));
        if (holding || sendQueued) return;
        sendQueued = true;
        loop.execute(() -> {
            sendQueued = false;
            sendAll();
        });
    }

    /** Starts a step, and holds what the task writes to busy links. Steps are numbered by the clock, so a late one holds nothing longer. */
    void hold(long number, Runnable writes) {
        step = number;
        holding = true;
        try {
            writes.run();
        } finally {
            holding = false;
            lonely.forEach(Link::flush);
            lonely.clear();
        }
    }

    /** Sends each link's requests whose oldest has been held for that many steps. A swamped link's are held for a whole period. */
    void sendHeldFor(int steps) {
        send(unsent, steps);
        send(swamped, STEPS - 1);
    }

    void sendAll() {
        send(unsent, 0);
        send(swamped, 0);
    }

    private void send(Deque<Unsent> held, int steps) {
        while (!held.isEmpty() && step - held.getFirst().heldAtStep >= steps)
            held.removeFirst().link.flush();
    }
}
