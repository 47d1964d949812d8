package io.tidetable.simulator.check;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.TemporaryReplica;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.simulator.time.Timeline;
import io.tidetable.simulator.world.Incarnation;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** While temporary replicas spare a partition its repair, its history would outlive the loss of any two disks. */
public final class R14Kept implements Invariant {
    private final World world;
    private final ClusterState state;

    public R14Kept(World world, Epochs epochs) {
        this.world = world;
        state = epochs.state();
        world.timeline.every(200 * Timeline.MILLI, this::check);
    }

    private void check() {
        for (int partition = 0; partition < state.partitions(); partition++) {
            List<TemporaryReplica> temporaryReplicas = state.temporaryReplicas(partition);
            if (temporaryReplicas.isEmpty()
                    || !state.settled(partition)
                    || state.needsRepair(partition)
                    || state.claims(partition).size() > temporaryReplicas.size()
                    || !allDisksShow()) continue;
            world.trace.count("looks at the copies of a node that is fenced", 1);
            require(
                    outlivesAnyTwo(partition),
                    () -> "some history is on fewer than three disks, with " + temporaryReplicas);
        }
    }

    /** A node that is down, or has just restarted on a harmed disk, has a copy that the control log may still count on. */
    private boolean allDisksShow() {
        return state.members().stream().allMatch(member -> {
            Server server = world.serverAt(member.peer().address());
            return server.runs(member.peer()) && !server.drive().rotten();
        });
    }

    private boolean outlivesAnyTwo(int partition) {
        List<List<ChunkStore.Held>> disks = new ArrayList<>();
        for (Server server : world.servers) {
            Incarnation incarnation = server.incarnation();
            if (incarnation != null) disks.add(incarnation.chunks().inventory(partition));
        }
        disks.removeIf(List::isEmpty);
        for (int first = 0; first < disks.size(); first++) {
            for (int second = 0; second <= first; second++) {
                List<ChunkId> left = new ArrayList<>();
                for (int disk = 0; disk < disks.size(); disk++)
                    if (disk != first && disk != second) disks.get(disk).forEach(held -> left.add(held.id()));
                if (!reaches(left, state.head(partition))) return false;
            }
        }
        return !disks.isEmpty() || state.head(partition) == 0;
    }

    private static boolean reaches(List<ChunkId> chunks, long head) {
        List<ChunkId> inOrder = new ArrayList<>(chunks);
        inOrder.sort(Comparator.comparingLong(ChunkId::to));
        Set<Long> reached = new HashSet<>(Set.of(0L));
        for (ChunkId chunk : inOrder)
            if (chunk.last() && reached.contains(chunk.from()) && Settled.hasAllParts(inOrder, chunk))
                reached.add(chunk.to());
        return reached.contains(head);
    }
}
