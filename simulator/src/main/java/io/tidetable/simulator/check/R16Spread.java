package io.tidetable.simulator.check;

import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.HashMap;
import java.util.Map;

/** Once any node has said that an epoch has spread, no node gives an earlier one unmarked. A pool has no token that would prevent it. */
public final class R16Spread implements Invariant {
    private final Map<Long, Long> spreadAtArrival = new HashMap<>();
    private long spread;

    @Override
    public void arrived(Server server, Request request) {
        if (request instanceof Request.Read read && !read.exact()) spreadAtArrival.put(read.id(), spread);
    }

    @Override
    public void answered(Server server, Request request, Reply reply) {
        if (request instanceof Request.AwaitEpoch && reply instanceof Reply.AtEpoch at)
            spread = Math.max(spread, at.epoch());
        Long least = spreadAtArrival.remove(request.id());
        if (least != null && reply instanceof Reply.Row row && !row.stale())
            require(
                    row.epoch() >= least,
                    () -> server + " gave epoch " + row.epoch() + " after " + least + " had spread");
    }
}
