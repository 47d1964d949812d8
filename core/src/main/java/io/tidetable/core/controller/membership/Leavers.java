package io.tidetable.core.controller.membership;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.spi.cluster.Peer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * P4: the nodes that have left a replica set, and may not know it. As its owner or standby, one would answer reads without the
 * updates and epochs of the next term. So no term is activated until each has learnt of it or has lost its read lease. Those that
 * stay in the replica set learn of the term with the log's tail.
 */
public final class Leavers {
    private final ClusterState state;
    private final Leases leases;
    private List<ReplicaSet> replicaSets;
    private long routingVersion = -1;
    private int waits;

    /** Make it before this controller's first decision. */
    public Leavers(ClusterState state, Leases leases) {
        this.state = state;
        this.leases = leases;
        replicaSets = IntStream.range(0, state.partitions())
                .mapToObj(partition -> state.placement(partition).active())
                .toList();
    }

    /** Call after each decision, once it has been sent to the members. */
    public void follow() {
        if (routingVersion == state.routingVersion()) return;
        routingVersion = state.routingVersion();
        List<ReplicaSet> before = replicaSets;
        replicaSets = IntStream.range(0, state.partitions())
                .mapToObj(partition -> state.placement(partition).assigned())
                .toList();
        Set<Peer> left = new HashSet<>();
        boolean missedTerm = false;
        for (int partition = 0; partition < before.size(); partition++) {
            ReplicaSet old = before.get(partition);
            ReplicaSet next = replicaSets.get(partition);
            if (old.term() == next.term()) continue;
            old.peers().stream().filter(peer -> !next.peers().contains(peer)).forEach(left::add);
            // An earlier controller gave out a term that was never activated, and the state does not say to whom.
            missedTerm |= next.term() > old.term() + 1;
        }
        waits++;
        if (missedTerm) leases.whenKnownToAll(() -> leases.whenKnown(left, () -> waits--));
        else leases.whenKnown(left, () -> waits--);
    }

    public boolean anyMayAnswer() {
        return waits > 0;
    }
}
