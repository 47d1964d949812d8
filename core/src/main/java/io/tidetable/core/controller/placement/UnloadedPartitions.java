package io.tidetable.core.controller.placement;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.health.HeartbeatTracker;
import io.tidetable.core.message.RowBudget;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Finds other owners for the partitions that their owners have no room to load. The {@link Balancer} cannot, since it moves
 * only what is being served. The new owner need not be of the replica set: it fetches the history from those who hold it.
 */
public final class UnloadedPartitions {
    /** The controller asks after every message, and a look at all members is too much for that. */
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final LeaderContext context;
    private final ClusterState state;
    private final HeartbeatTracker tracker;
    private long dueNanos;

    public UnloadedPartitions(LeaderContext context, HeartbeatTracker tracker) {
        this.context = context;
        this.tracker = tracker;
        state = context.state();
        dueNanos = context.now();
    }

    /** What it returns must be proposed at once. */
    public List<Decision.Assign> newTerms() {
        if (state.layout().settled() || !state.layout().staffed() || context.now() < dueNanos) return List.of();
        Map<String, RowBudget> lacking = new TreeMap<>();
        Map<String, Long> leftBytes = new TreeMap<>();
        for (Member member : state.members()) {
            HeartbeatTracker.Heard heard = tracker.latest(member.peer());
            RowBudget room =
                    heard == null ? RowBudget.NONE : heard.heartbeat().vitals().room();
            if (room.loadsWait()) lacking.put(member.name(), room);
            else if (state.nodes().fit(member)) leftBytes.put(member.name(), room.leftBytes());
        }
        dueNanos = context.now() + LOOK_NANOS;
        if (lacking.isEmpty()) return List.of();
        // The nodes must tell of one round's results before the next.
        dueNanos = context.now() + 2 * context.tuning().roundNanos();
        List<Decision.Assign> terms = new ArrayList<>();
        for (int partition = 0; partition < state.partitions(); partition++) {
            Placement placement = state.placement(partition);
            RowBudget room = lacking.get(placement.assigned().owner().name());
            // A term's segment starts only once its owner has the rows.
            if (room == null || placement.activated()) continue;
            Optional<String> owner = owner(placement, leftBytes, room.partitionBytes());
            if (owner.isEmpty()) continue;
            leftBytes.merge(owner.get(), -room.partitionBytes(), Long::sum);
            terms.add(new Decision.Assign(partition, replicaSet(placement, owner.get())));
        }
        return terms;
    }

    /** The node with the most room. Of those that have about as much, it is one that holds the history. */
    private static Optional<String> owner(Placement placement, Map<String, Long> leftBytes, long bytes) {
        return leftBytes.entrySet().stream()
                .filter(node -> node.getValue() > bytes)
                .max(Comparator.comparingLong(node -> node.getValue() + (holds(placement, node.getKey()) ? bytes : 0)))
                .map(Map.Entry::getKey);
    }

    private static boolean holds(Placement placement, String node) {
        return placement.inSync().contains(node) || placement.active().names().contains(node);
    }

    /** A newcomer takes the place of the node that holds the least. That one keeps its copy until the replica set is complete (R14). */
    private static List<String> replicaSet(Placement placement, String owner) {
        List<String> replicaSet = new ArrayList<>(placement.assigned().names());
        if (!replicaSet.remove(owner))
            replicaSet.remove(replicaSet.stream()
                    .min(Comparator.comparing(
                                    (String node) -> placement.inSync().contains(node))
                            .thenComparing(node -> holds(placement, node)))
                    .orElseThrow());
        replicaSet.addFirst(owner);
        return replicaSet;
    }
}
