package io.tidetable.core.replica;

import io.tidetable.core.history.HistoryCopy;
import io.tidetable.core.history.HistoryReplicator;
import io.tidetable.core.member.Context;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** The repairs of this node's partitions that are a {@link HistoryCopy}, each until the control log has it or its term ends. */
final class RepairCopies {
    private final Context context;
    private final ClusterState state;
    private final HistoryReplicator replicator;
    private final HistoryCopy.Pace pace;
    private final Runnable ended;
    private final Map<Integer, HistoryCopy> copies = new LinkedHashMap<>();

    /** @param ended runs when a copy has stopped running */
    RepairCopies(Context context, HistoryReplicator replicator, HistoryCopy.Pace pace, Runnable ended) {
        this.context = context;
        this.replicator = replicator;
        this.pace = pace;
        this.ended = ended;
        state = context.state();
    }

    /** Returns false if the replica needs no repair, or needs a base for it. */
    boolean tryStart(Replica replica, long rowBytes) {
        int partition = replica.partition();
        // Lineage from before an accepted replay may give other rows, and a purge needs its base anyway.
        if (!state.needsRepair(partition)
                || !replicator.isVerified()
                || replica.diverged
                || state.checkpoints(partition).newest() < state.acceptedEpoch()
                || state.purgeAwaits(partition)
                || copies.containsKey(partition)) return false;
        Optional<HistoryCopy> planned = HistoryCopy.plan(context, replicator, partition, rowBytes);
        planned.ifPresent(copy -> {
            copies.put(partition, copy);
            copy.start(pace, () -> {
                tell(partition, copy);
                ended.run();
            });
        });
        return planned.isPresent();
    }

    /** Whether the partition's checkpoints must wait. */
    boolean holds(int partition) {
        HistoryCopy copy = copies.get(partition);
        return copy != null && copy.progress() != HistoryCopy.Progress.FAILED;
    }

    long running() {
        return copies.values().stream()
                .filter(copy -> copy.progress() == HistoryCopy.Progress.COPYING)
                .count();
    }

    void reconcile() {
        copies.entrySet()
                .removeIf(copy -> !copy.getValue().isCurrent()
                        || state.placement(copy.getKey()).fullyCopied());
    }

    /** For a new controller. */
    void tellAgain() {
        copies.forEach(this::tell);
    }

    private void tell(int partition, HistoryCopy copy) {
        if (copy.progress() == HistoryCopy.Progress.COPIED)
            context.tellController(new ToController.Copied(new Decision.Copied(partition, copy.term())));
    }
}
