package io.tidetable.engine.read;

import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.engine.flow.Shuffle;

/** Tells a read task's {@link Program.Budget} what the task has made for each node, and remembers when the room has said "enough". */
final class ReadLimit {
    private final Program.Budget room;
    private final Routing routing;
    private final Shuffle shuffle;
    private final long stepBytes;

    private long askedAtBytes;
    private boolean reached;

    ReadLimit(Program.Budget room, Routing routing, Shuffle shuffle) {
        this.room = room;
        this.routing = routing;
        this.shuffle = shuffle;
        stepBytes = room.stepBytes();
    }

    /** Call before each batch. Returns whether the task must stop there. */
    boolean stopsBeforeBatch() {
        reached = reached || !room.allowsBatch(made());
        return reached;
    }

    /** Call before each event, also of a bundle, and inside one that makes much. Returns whether the task must stop there. */
    boolean stopsBeforeEvent() {
        reached |= shuffle.overflowed();
        if (!reached && shuffle.bytes() - askedAtBytes >= stepBytes) reached = !room.allowsMore(made());
        return reached;
    }

    /** How much more the task may make before {@link #stopsBeforeEvent} asks again. */
    long bytesUntilAsking() {
        return stepBytes - Math.max(0, shuffle.bytes() - askedAtBytes);
    }

    boolean reached() {
        return reached;
    }

    private long[] made() {
        askedAtBytes = shuffle.bytes();
        long[] sorted = shuffle.outbox.tally(routing);
        // Records that are being combined have no partition yet. They have one key each, so they spread evenly.
        long combined = Math.ceilDiv(askedAtBytes - shuffle.outbox.bytes(), sorted.length);
        long[] made = sorted.clone();
        for (int node = 0; node < made.length; node++) made[node] += combined;
        return made;
    }
}
