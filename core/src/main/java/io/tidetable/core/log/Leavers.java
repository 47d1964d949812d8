package io.tidetable.core.log;

import io.tidetable.core.member.Lease;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Trio;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * P4: the members of a log's active trio that may not know that they have left it. As its owner or standby, one would
 * answer an account's reads without the updates of the next term. Those that stay learn of the term with the tail.
 *
 * <p>A leaver that is lost or silent is not waited for: without a fresh lease it marks such reads stale, or refuses them.
 * Any other is waited for a lease's length at most, since by then it has learnt of the term or lost its lease.
 */
final class Leavers {
    private final Set<Peer> informed = new HashSet<>();
    private long sinceNanos;

    Leavers(long now) {
        sinceNanos = now;
    }

    /** Call when a term follows another before that was active, since its trio may leave out someone else. */
    void waitAnew(long now) {
        sinceNanos = now;
    }

    /** Takes note of a member that knows of a later term than the active one. */
    void heardFrom(Peer member) {
        informed.add(member);
    }

    List<Peer> awaited(Trio active, Trio next, ClusterState state, long now) {
        if (active.term() == 0 || now - sinceNanos >= Lease.LENGTH.toNanos()) return List.of();
        return active.peers().stream()
                .filter(peer -> !next.peers().contains(peer) && !informed.contains(peer))
                .filter(peer -> state.isMember(peer) && !state.passedOverForSilence(peer.name()))
                .toList();
    }
}
