package io.tidetable.simulator.check;

import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/**
 * Follows each node's scrub through the pass under way and one whole pass more. A pass gets the time to read, at the promised
 * pace, what it has read. That counts only up to the size of the files that it began with, so later writes buy it no time.
 */
public final class ScrubPasses {
    /** The pace and the rest that docs/contributing/storage.md promises. They are not taken from the product, so that a change there shows. */
    private static final int RATE_DIVISOR = 16;

    private static final long REST_NANOS = 10 * SECOND;

    private final World world;
    private final long bytesPerSecond;
    private final List<Progress> nodes;

    public ScrubPasses(World world, long bulkBytesPerSecond) {
        this.world = world;
        this.bytesPerSecond = bulkBytesPerSecond / RATE_DIVISOR;
        this.nodes = world.servers.stream().map(Progress::new).toList();
    }

    /** Call several times a second. Names the running nodes that have not got that far; empty if there is none. */
    public String awaited() {
        nodes.forEach(Progress::look);
        return nodes.stream()
                .filter(Progress::awaited)
                .map(node -> node.server + " has not ended a whole pass of its scrub. ")
                .collect(Collectors.joining());
    }

    /** Whether any pass has been overdue, even if it has ended since. */
    public boolean overdue() {
        return nodes.stream().anyMatch(node -> node.wasOverdue);
    }

    private final class Progress {
        final Server server;
        final long wanted;
        long passes;
        long restEndsAt;
        long driveBytes;
        /** All that the scrub had read at the last look. */
        long read;
        /** The same before the first step whose wait falls into this pass. It is empty until a step has been seen. */
        OptionalLong readBefore = OptionalLong.empty();

        boolean wasOverdue;

        Progress(Server server) {
            this.server = server;
            wanted = server.damage.passes() + 2;
            read = server.damage.scrubbedBytes();
            beginPass();
        }

        void look() {
            long readLast = read;
            read = server.damage.scrubbedBytes();
            wasOverdue |= awaited() && world.now() > dueAt();
            if (server.damage.passes() > passes || (readBefore.isEmpty() && read > readLast)) {
                beginPass();
                readBefore = OptionalLong.of(readLast);
            }
            if (world.now() <= restEndsAt)
                driveBytes = Math.max(driveBytes, server.drive().bytes());
        }

        private void beginPass() {
            passes = server.damage.passes();
            restEndsAt = world.now() + REST_NANOS;
            driveBytes = server.drive().bytes();
        }

        boolean awaited() {
            return server.running() && passes < wanted;
        }

        /** The scrub waits after each step, so it never needs time for bytes that it has yet to read. */
        long dueAt() {
            long bytes = readBefore.isEmpty() ? driveBytes : Math.min(driveBytes, read - readBefore.getAsLong());
            // A quarter and a second more are for the disk's own time.
            return restEndsAt + bytes * SECOND / bytesPerSecond * 5 / 4 + SECOND;
        }
    }
}
