package io.tidetable.simulator.check;

import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Follows each node's scrub through the pass under way and one whole pass more. A pass is due once the files that it began
 * with can have been read at the promised pace, so files that are written later buy it no time.
 */
public final class ScrubPasses {
    /** The pace and the rest that docs/storage.md promises. They are not taken from the product, so that a change there shows. */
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

    /** Whether the pass of any awaited node is overdue. */
    public boolean overdue() {
        return nodes.stream().anyMatch(node -> node.awaited() && world.now() > node.dueAt());
    }

    private final class Progress {
        final Server server;
        final long wanted;
        long passes;
        long restEndsAt;
        long bytes;

        Progress(Server server) {
            this.server = server;
            wanted = server.damage.passes() + 2;
            beginPass();
        }

        void look() {
            if (server.damage.passes() > passes) beginPass();
            if (world.now() <= restEndsAt)
                bytes = Math.max(bytes, server.drive().bytes());
        }

        private void beginPass() {
            passes = server.damage.passes();
            restEndsAt = world.now() + REST_NANOS;
            bytes = server.drive().bytes();
        }

        boolean awaited() {
            return server.running() && passes < wanted;
        }

        /** A quarter more is for the disk's own time, and for the journal, which is read last. */
        long dueAt() {
            return restEndsAt + bytes * SECOND / bytesPerSecond * 5 / 4;
        }
    }
}
