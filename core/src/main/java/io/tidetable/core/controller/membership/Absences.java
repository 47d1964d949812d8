package io.tidetable.core.controller.membership;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Keeps the places of a node whose process has ended, since most such nodes are back within seconds, with their disks. After a
 * planned stop, repair waits a minute for the node. After a crash it does not wait, and the node gets back those places that it has
 * caught up on before they are repaired.
 */
final class Absences {
    /** Repair waits this many stall limits from the start of a node's handover. */
    private static final int RESTART_STALLS = 20;

    private final LeaderContext context;
    private final ClusterState state;
    private final Map<Peer, Long> stoppedNanos = new HashMap<>();

    Absences(LeaderContext context) {
        this.context = context;
        state = context.state();
    }

    /** What goes with the removal of a member whose process is gone. */
    Optional<Decision> begin(Member member) {
        boolean unwanted = state.nodes().decommissioned(member)
                || state.retired().contains(member.name())
                || (state.nodes().fenced().contains(member.name())
                        && !state.nodes().fencedWithHistory(member.name()));
        return unwanted ? Optional.empty() : Optional.of(new Decision.Await(member.peer(), true));
    }

    /** What goes with the admission of a node whose disk is empty or failing. */
    List<Decision> end(String node) {
        return ending(peer -> peer.name().equals(node));
    }

    /** The waits that are over. */
    List<Decision> review() {
        List<Decision> decisions = new ArrayList<>(ending(this::isOver));
        List<Peer> restarting = state.nodes().restarting();
        stoppedNanos.keySet().retainAll(restarting);
        long patienceNanos = RESTART_STALLS * context.tuning().stallAfter().toNanos();
        for (Peer peer : restarting)
            if (context.now() - stoppedNanos.computeIfAbsent(peer, _ -> context.now()) > patienceNanos)
                decisions.add(new Decision.Restart(peer, false));
        return decisions;
    }

    private List<Decision> ending(Predicate<Peer> which) {
        return state.nodes().awaited().stream()
                .filter(which)
                .<Decision>map(peer -> new Decision.Await(peer, false))
                .toList();
    }

    private boolean isOver(Peer absentee) {
        return state.retired().contains(absentee.name()) || (state.layout().settled() && !hasClaims(absentee));
    }

    private boolean hasClaims(Peer absentee) {
        return state.withTemporaryReplicas().stream()
                .anyMatch(partition -> state.claims(partition).stream()
                        .anyMatch(claim -> claim.absentee().equals(absentee)));
    }
}
