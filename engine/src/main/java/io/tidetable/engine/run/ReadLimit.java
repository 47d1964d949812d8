package io.tidetable.engine.run;

import io.tidetable.core.port.Program;
import io.tidetable.core.port.Routing;
import java.util.Arrays;

/** Tells a read task's {@link Program.Room} what the task has made for each node, and remembers when the room has said "enough". */
final class ReadLimit {
    private final Program.Room room;
    private final Routing routing;
    private final Shuffle shuffle;
    private final long stepBytes;
    private final long[] sorted;
    private int talliedRecords;
    private long askedAtBytes;
    private boolean reached;

    ReadLimit(Program.Room room, Routing routing, Shuffle shuffle) {
        this.room = room;
        this.routing = routing;
        this.shuffle = shuffle;
        stepBytes = room.stepBytes();
        sorted = new long[routing.nodes()];
    }

    /** Whether the task has made enough since it last asked to {@link #ask} again. */
    boolean isDue() {
        return shuffle.bytes() - askedAtBytes >= stepBytes;
    }

    /** Call between two events. Returns whether the task must stop there. */
    boolean ask(int events) {
        askedAtBytes = shuffle.bytes();
        talliedRecords = shuffle.outbox.tally(talliedRecords, routing, sorted);
        // Records that are being combined have no partition yet. They have one key each, so they spread evenly.
        long combined = Math.ceilDiv(askedAtBytes - shuffle.outbox.bytes(), sorted.length);
        reached = !room.allowsMore(
                events, Arrays.stream(sorted).map(bytes -> bytes + combined).toArray());
        return reached;
    }

    boolean reached() {
        return reached;
    }
}
