package io.tidetable.client.internal.net;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Decides when the requests written to a client's links leave: at the end of the loop's turn, unless they are held. Event loop only. */
final class Packets {
    /** The steps in a gathering period. */
    static final int STEPS = 6;

    /** An update waits less than a read does, since it waits again at its node, for a commit group. */
    private static final int UPDATE_STEPS = 3;

    /** On a link whose last request is older, the next is unlikely to be joined. */
    private static final int RECENT_STEPS = 10;

    private static final long NOTHING_UNSENT = Long.MAX_VALUE;

    /** The next packet of one link. */
    static final class Next {
        private final Runnable send;
        private boolean gathers;

        private long dueStep = NOTHING_UNSENT;
        private long writtenStep = Long.MIN_VALUE;

        Next(Runnable send) {
            this.send = send;
        }
    }

    private final Executor loop;
    private final List<Next> unsent = new ArrayList<>();
    private int gatheringLinks;
    private volatile boolean anyGathers;
    private long step;
    private long heldFromStep;
    private boolean isUpdate;
    private boolean inStep;
    private boolean sendQueued;

    Packets(Executor loop) {
        this.loop = loop;
    }

    /** Whether some node has asked for its requests to be gathered. Any thread. */
    boolean anyGathers() {
        return anyGathers;
    }

    void gather(Next packet, boolean wanted) {
        if (packet.gathers != wanted) gatheringLinks += wanted ? 1 : -1;
        packet.gathers = wanted;
        anyGathers = gatheringLinks > 0;
    }

    /** A request is held only if its node asks for that, and if the link's last request was recent, so that another may well follow. */
    void written(Next packet) {
        boolean held = inStep && packet.gathers && packet.writtenStep >= step - RECENT_STEPS;
        if (packet.dueStep == NOTHING_UNSENT) unsent.add(packet);
        packet.dueStep = Math.min(packet.dueStep, held ? heldFromStep + (isUpdate ? UPDATE_STEPS : STEPS) - 1 : step);
        packet.writtenStep = step;
        if (inStep || sendQueued) return;
        sendQueued = true;
        loop.execute(() -> {
            sendQueued = false;
            sendAll();
        });
    }

    /**
     * Steps are numbered by the clock, so a late step holds nothing longer.
     *
     * @param planned the number that the step would have had on time. The calls that it takes may have waited since then.
     */
    void beginStep(long planned, long number) {
        heldFromStep = planned;
        step = number;
        inStep = true;
    }

    /** Says what is written next in this step. */
    void expect(boolean update) {
        isUpdate = update;
    }

    void endStep() {
        inStep = false;
        sendDueBy(step);
    }

    void sendAll() {
        sendDueBy(NOTHING_UNSENT);
    }

    /** A failed send may write to other links, so the list can grow meanwhile. */
    private void sendDueBy(long lastStep) {
        int kept = 0;
        for (int i = 0; i < unsent.size(); i++) {
            Next packet = unsent.get(i);
            if (packet.dueStep > lastStep) {
                unsent.set(kept++, packet);
            } else {
                packet.dueStep = NOTHING_UNSENT;
                packet.send.run();
            }
        }
        unsent.subList(kept, unsent.size()).clear();
    }
}
