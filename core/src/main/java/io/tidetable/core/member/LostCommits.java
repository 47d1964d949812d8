package io.tidetable.core.member;

import io.tidetable.core.port.PieceStore;
import io.tidetable.core.state.ClusterState;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * R13: voters that all come back with old disks look like a cluster that stopped earlier. Only a newer disk elsewhere can show
 * it. A piece always continues a committed epoch, and a partition's head never goes back, so no piece may begin past the head.
 */
final class LostCommits {
    private LostCommits() {}

    /**
     * Says what the control log has lost, if this disk shows it.
     *
     * @param inventory by partition, the pieces that earlier incarnations left
     */
    static Optional<String> shownBy(IntFunction<List<PieceStore.Held>> inventory, ClusterState state) {
        for (int partition = 0; partition < state.partitions(); partition++) {
            for (PieceStore.Held held : inventory.apply(partition)) {
                if (held.id().from() <= state.head(partition)) continue;
                return Optional.of(("the control log has lost committed epochs: this disk shows that epoch %d changed"
                                + " partition %d, but the log ends that partition at epoch %d. The voters have old disks."
                                + " Restore a backup, or move this data folder away to go on without those epochs")
                        .formatted(held.id().from(), partition, state.head(partition)));
            }
        }
        return Optional.empty();
    }
}
