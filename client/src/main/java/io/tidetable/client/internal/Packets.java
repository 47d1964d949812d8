package io.tidetable.client.internal;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Decides when the requests written to a client's links leave: at the end of the loop's turn, unless they are held. Event loop only. */
final class Packets {
    /** The steps in a gathering period. */
    static final int STEPS = 5;

    /** One link's recent requests for each step. */
    static final class Rate {
        private static final double KEPT_PER_STEP = 15.0 / 16;

        private double perStep;
        private long atStep;

        /** Counts a request, and says whether another is likely to follow within a gathering period. */
        boolean count(long step) {
            if (step != atStep) perStep *= Math.pow(KEPT_PER_STEP, (double) (step - atStep));
            atStep = step;
            boolean companyLikely = perStep * STEPS >= 1;
            perStep += 1 - KEPT_PER_STEP;
            return companyLikely;
        }
    }

    private record Unsent(Link link, long heldAtStep) {}

    private final EventLoop loop;
    private final Deque<Unsent> unsent = new ArrayDeque<>();
    private final List<Link> lonely = new ArrayList<>();
    private long step;
    private boolean holding;
    private boolean sendQueued;

    Packets(EventLoop loop) {
        this.loop = loop;
    }

    /** @param first whether the link had nothing unsent before */
    void written(Link link, boolean first) {
        boolean alone = holding && !link.rate().count(step);
        if (first && alone) lonely.add(link);
        else if (first) unsent.add(new Unsent(link, step));
        if (holding || sendQueued) return;
        sendQueued = true;
        loop.execute(() -> {
            sendQueued = false;
            sendHeldFor(0);
        });
    }

    /** Starts a new step, and holds what the task writes to busy links. */
    void hold(Runnable writes) {
        step++;
        holding = true;
        try {
            writes.run();
        } finally {
            holding = false;
            lonely.forEach(Link::flush);
            lonely.clear();
        }
    }

    /** Sends each link's requests whose oldest has been held for that many steps. */
    void sendHeldFor(int steps) {
        while (!unsent.isEmpty() && step - unsent.getFirst().heldAtStep >= steps)
            unsent.removeFirst().link.flush();
    }
}
