package io.tidetable.engine.run;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The lanes that no thread is using. A lane's buffers keep the size of the largest work that it has done, which spares
 * the next epoch their growth. They shrink by the lane being dropped: a collection then frees them. Any thread.
 */
final class IdleLanes {
    /** The JVM limits the sum of such buffers, and each lane may have its turn at a hot partition. */
    private static final long MOST_BYTES = 512 << 20;

    private static final long LARGE_BYTES = 8 << 20;

    private final Deque<Lane> lanes = new ArrayDeque<>();
    private long keptBytes;
    private boolean anyDropped;

    synchronized @Nullable Lane take() {
        Lane lane = lanes.pollFirst();
        if (lane != null) keptBytes -= lane.grownBytes;
        return lane;
    }

    synchronized void giveBack(Lane lane) {
        if (keptBytes + lane.grownBytes > MOST_BYTES) {
            anyDropped = true;
            return;
        }
        keptBytes += lane.grownBytes;
        lanes.addFirst(lane);
    }

    /** Drops the lanes with large buffers, and returns whether any has been dropped since the last call. */
    synchronized boolean shrink() {
        boolean dropped = lanes.removeIf(lane -> lane.grownBytes > LARGE_BYTES) || anyDropped;
        keptBytes = lanes.stream().mapToLong(lane -> lane.grownBytes).sum();
        anyDropped = false;
        return dropped;
    }
}
