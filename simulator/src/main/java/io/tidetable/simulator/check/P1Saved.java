package io.tidetable.simulator.check;

import io.tidetable.simulator.job.Tokens;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** When a write is acknowledged, its bytes have been synced on three machines' disks. */
public final class P1Saved implements Invariant {
    private static final int COPIES = 3;

    private final Map<Integer, BitSet> holders = new HashMap<>();

    @Override
    public void synced(Server server, byte[] bytes) {
        Tokens.find(bytes, token -> holdersOf(token).set(server.index));
    }

    @Override
    public void answered(Server server, Request request, Reply reply) {
        if (!(reply instanceof Reply.Saved
                || reply instanceof Reply.Judged
                || reply instanceof Reply.Committed
                || (reply instanceof Reply.Uncompared overlap
                        && overlap.stream().nextOffset() >= ((Request.Produce) request).to()))) return;
        for (int token : Tokens.of(request)) {
            require(
                    holdersOf(token).cardinality() >= COPIES,
                    () -> server + " acknowledged " + Tokens.text(token) + ", synced only on " + holdersOf(token));
        }
    }

    private BitSet holdersOf(int token) {
        return holders.computeIfAbsent(token, _ -> new BitSet());
    }
}
