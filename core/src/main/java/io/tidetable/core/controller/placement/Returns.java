package io.tidetable.core.controller.placement;

import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.TemporaryReplica;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Gives nodes that were fenced, or have restarted, their places back as they catch up. One that has kept a partition's rows gets the very place that it had. */
final class Returns {
    private record Progress(BitSet whole, BitSet level) {}

    private final ClusterState state;
    private final Map<Peer, Progress> progress = new LinkedHashMap<>();

    Returns(ClusterState state) {
        this.state = state;
    }

    void reported(Peer node, ToController.CaughtUp report) {
        progress.put(node, new Progress(BitSet.valueOf(report.whole()), BitSet.valueOf(report.level())));
    }

    /** Whether some node is yet to get a place back.  */
    boolean anyOwed() {
        return state.withTemporaryReplicas().stream()
                .anyMatch(partition -> !state.claims(partition).isEmpty());
    }

    /**
     * All places of each node that was only fenced, and is ready for them all. That is a record as large as its fence was, and each
     * further record would hold up the whole cluster again.
     */
    List<Decision> allAtOnce() {
        Map<Integer, Decision> moves = new TreeMap<>();
        for (Peer node : List.copyOf(progress.keySet())) {
            List<TemporaryReplica> claims = state.withTemporaryReplicas().stream()
                    .flatMap(partition -> state.claims(partition).stream())
                    .filter(claim -> claim.absentee().equals(node))
                    .toList();
            List<Decision.Assign> terms =
                    claims.stream().flatMap(claim -> settle(claim).stream()).toList();
            if (terms.isEmpty() || terms.size() < claims.size()) continue;
            terms.forEach(term -> moves.putIfAbsent(term.partition(), term));
            progress.remove(node);
        }
        return List.copyOf(moves.values());
    }

    /** Adds to the moves. A few go at a time, since each new term holds up its partition's updates. */
    void plan(Map<Integer, Decision> moves) {
        state.withTemporaryReplicas().stream()
                .filter(partition -> !moves.containsKey(partition))
                .flatMap(partition -> state.claims(partition).stream()
                        .flatMap(claim -> settle(claim).stream())
                        .limit(1))
                .limit(2L * FollowerMoves.mostAtOnce(state))
                .toList()
                .forEach(term -> moves.put(term.partition(), term));
        // Reports come more often than plans, and an old one may be of an earlier absence.
        progress.clear();
    }

    private Optional<Decision.Assign> settle(TemporaryReplica claim) {
        Member node = state.member(claim.absentee().name());
        if (node == null || !state.nodes().fit(node)) return Optional.empty();
        Progress reached = progress.get(node.peer());
        int partition = claim.partition();
        if (reached == null || !reached.whole.get(partition)) return Optional.empty();
        List<String> replicaSet =
                new ArrayList<>(state.placement(partition).assigned().names());
        replicaSet.remove(claim.temporaryReplica().name());
        replicaSet.add(reached.level.get(partition) ? claim.place() : replicaSet.size(), node.name());
        return Optional.of(new Decision.Assign(partition, replicaSet));
    }
}
