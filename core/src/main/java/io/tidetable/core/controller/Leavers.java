package io.tidetable.core.controller;

import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Trio;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * P4: the nodes that have left a trio, and may not know it. As its owner or standby, one would answer reads without the
 * updates and epochs of the next term. So no term is activated until each has learnt of it or has stopped vouching. Those that
 * stay in the trio learn of the term with the log's tail.
 */
final class Leavers {
    private final ClusterState state;
    private final Leases leases;
    private List<Trio> trios;
    private long generation = -1;
    private int waits;

    /** Make it before this controller's first decision. */
    Leavers(ClusterState state, Leases leases) {
        this.state = state;
        this.leases = leases;
        trios = IntStream.range(0, state.partitions())
                .mapToObj(partition -> state.placement(partition).active())
                .toList();
    }

    /** Call after each decision, once it has been sent to the members. */
    void follow() {
        if (generation == state.generation()) return;
        generation = state.generation();
        List<Trio> before = trios;
        trios = IntStream.range(0, state.partitions())
                .mapToObj(partition -> state.placement(partition).assigned())
                .toList();
        Set<Peer> left = new HashSet<>();
        boolean missedTerm = false;
        for (int partition = 0; partition < before.size(); partition++) {
            Trio old = before.get(partition);
            Trio next = trios.get(partition);
            if (old.term() == next.term()) continue;
            old.peers().stream().filter(peer -> !next.peers().contains(peer)).forEach(left::add);
            // An earlier controller gave out a term that was never activated, and the state does not say to whom.
            missedTerm |= next.term() > old.term() + 1;
        }
        waits++;
        if (missedTerm) leases.whenKnownToAll(() -> leases.whenKnown(left, () -> waits--));
        else leases.whenKnown(left, () -> waits--);
    }

    boolean anyMayAnswer() {
        return waits > 0;
    }
}
