package io.tidetable.simulator.check;

import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Once any node has said that an epoch has spread, no node gives an earlier one unmarked. For pooled reads that holds from the
 * moment which that node named. A pool has no token that would prevent it.
 */
public final class R16Spread implements Invariant {
    private record Reveal(long epoch, long atNanos) {}

    private final World world;
    private final Queue<Reveal> coming = new PriorityQueue<>(Comparator.comparingLong(Reveal::atNanos));
    private final Map<Long, Long> leastAtArrival = new HashMap<>();
    private long spread;
    private long revealed;

    public R16Spread(World world) {
        this.world = world;
    }

    @Override
    public void arrived(Server server, Request request) {
        while (!coming.isEmpty() && coming.element().atNanos <= world.now())
            revealed = Math.max(revealed, coming.remove().epoch);
        if (request instanceof Request.Read read && !read.exact())
            leastAtArrival.put(read.id(), read.options().pooled() ? revealed : spread);
    }

    @Override
    public void answered(Server server, Request request, Reply reply) {
        if (request instanceof Request.AwaitEpoch wait && reply instanceof Reply.AtEpoch at) {
            if (!wait.pooled()) spread = Math.max(spread, at.epoch());
            coming.add(new Reveal(at.epoch(), world.now() + at.revealedInNanos()));
        }
        Long least = leastAtArrival.remove(request.id());
        if (least != null && reply instanceof Reply.Row row && (!row.stale() || needsReadLease(request)))
            require(
                    row.epoch() >= least,
                    () -> server + " gave epoch " + row.epoch() + " after " + least + " had spread");
    }

    /** A Redis port shows stale rows only from such reads. */
    private static boolean needsReadLease(Request request) {
        return request instanceof Request.Read read && read.options().updates() == ReadOptions.Updates.OWN;
    }
}
