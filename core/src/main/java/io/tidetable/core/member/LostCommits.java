package io.tidetable.core.member;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.storage.ChunkStore;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * R13: voters that all come back with old disks look like a cluster that stopped earlier. Only a newer disk elsewhere can show
 * it. A chunk always continues a committed epoch, and a partition's head never goes back, so no chunk may begin past the head.
 */
final class LostCommits {
    private LostCommits() {}

    /**
     * Says what the control log has lost, if this disk shows it.
     *
     * @param inventory by partition, the chunks that earlier incarnations left
     */
    static Optional<String> shownBy(IntFunction<List<ChunkStore.Held>> inventory, ClusterState state) {
        for (int partition = 0; partition < state.partitions(); partition++) {
            for (ChunkStore.Held held : inventory.apply(partition)) {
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
