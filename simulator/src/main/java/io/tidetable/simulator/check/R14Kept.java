package io.tidetable.simulator.check;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.TemporaryReplica;
import io.tidetable.core.spi.cluster.Peer;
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
import java.util.Optional;
import java.util.Set;

/** While temporary replicas spare a partition its repair, its history would outlive the loss of any two disks. The disk of a node that restarts is among them. */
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
            List<TemporaryReplica> claims = state.claims(partition);
            if (claims.isEmpty() || !state.settled(partition) || state.needsRepair(partition) || !allDisksShow())
                continue;
            List<Peer> restarted = claims.stream()
                    .map(TemporaryReplica::absentee)
                    .filter(absentee -> !state.isMember(absentee))
                    .toList();
            // A disk that is harmed while its node is away is one of the two losses.
            if (restarted.stream().anyMatch(peer -> diskOf(peer).isEmpty())) continue;
            world.trace.count(
                    restarted.isEmpty()
                            ? "looks at the copies of a node that is fenced"
                            : "looks at the copies of a node that restarts",
                    1);
            require(
                    outlivesAnyTwo(partition, restarted),
                    () -> "some history is on fewer than three disks, with " + claims);
        }
    }

    private Optional<ChunkStore> diskOf(Peer peer) {
        return world.serverAt(peer.address()).diskOf(peer);
    }

    /** A node that is down, or has just restarted on a harmed disk, has a copy that the control log may still count on. */
    private boolean allDisksShow() {
        return state.members().stream().allMatch(member -> {
            Server server = world.serverAt(member.peer().address());
            return server.runs(member.peer()) && !server.drive().rotten();
        });
    }

    private boolean outlivesAnyTwo(int partition, List<Peer> restarted) {
        List<List<ChunkStore.Held>> disks = new ArrayList<>();
        for (Server server : world.servers) {
            Incarnation incarnation = server.incarnation();
            if (incarnation != null) disks.add(incarnation.chunks().inventory(partition));
        }
        for (Peer peer : restarted)
            if (world.serverAt(peer.address()).incarnation() == null)
                disks.add(diskOf(peer).orElseThrow().inventory(partition));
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
