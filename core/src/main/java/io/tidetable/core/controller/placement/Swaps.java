package io.tidetable.core.controller.placement;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.metadata.decision.Decision;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Ends the moves of ownership that are under way: a transfer target that has become level swaps with the owner. A round of swaps
 * delays the next epoch, however few it has. So while epochs are busy, the swaps wait for one another.
 */
final class Swaps {
    /** They wait for no more than this many intervals from when their targets were named. */
    private static final int GATHERING_INTERVALS = 4;

    /** And not for the last few of so many. */
    private static final int STRAGGLERS_DIVISOR = 10;

    private final LeaderContext context;
    private final ClusterState state;
    private final Map<Integer, Long> namedNanos = new HashMap<>();

    Swaps(LeaderContext context) {
        this.context = context;
        state = context.state();
    }

    int underWay() {
        return namedNanos.size();
    }

    /**
     * @param warm by fit node, the partitions that its last heartbeat called level
     * @param gathering whether swaps wait for one another
     */
    void plan(Map<String, Set<Integer>> warm, boolean gathering, Map<Integer, Decision> moves) {
        long now = context.now();
        namedNanos.keySet().removeIf(partition -> !state.placement(partition).hasTransferTarget());
        List<Integer> ready = new ArrayList<>();
        for (int partition = 0; partition < state.partitions(); partition++) {
            Placement placement = state.placement(partition);
            if (!placement.hasTransferTarget()) continue;
            Set<Integer> level = warm.get(placement.transferTarget());
            long since = namedNanos.computeIfAbsent(partition, _ -> now);
            if (level != null && level.contains(partition)) {
                ready.add(partition);
            } else if (level == null
                    || now - since > context.tuning().stallAfter().toNanos() * 20) {
                // A transfer target holds back checkpoints, so it is not waited for for ever.
                moves.put(partition, new Decision.PrepareTransfer(partition, ""));
            }
        }
        boolean gathered = ready.size() >= underWay() - underWay() / STRAGGLERS_DIVISOR
                || ready.stream()
                        .anyMatch(partition -> now - namedNanos.getOrDefault(partition, now)
                                > GATHERING_INTERVALS * state.intervalNanos());
        if (gathered || !gathering) ready.forEach(partition -> moves.put(partition, swap(partition)));
    }

    /** The former owner has the rows, so it becomes the standby. */
    private Decision swap(int partition) {
        Placement placement = state.placement(partition);
        List<String> replicaSet = new ArrayList<>(placement.assigned().names());
        Collections.rotate(replicaSet.subList(0, replicaSet.indexOf(placement.transferTarget()) + 1), 1);
        return new Decision.Assign(partition, replicaSet);
    }
}
