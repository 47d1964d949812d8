package io.tidetable.simulator.check;

import io.tidetable.core.port.PieceId;
import io.tidetable.core.port.PieceStore;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.StandIn;
import io.tidetable.simulator.time.Timeline;
import io.tidetable.simulator.world.Incarnation;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** While stand-ins spare a partition its repair, its history would outlive the loss of any two disks. */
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
            List<StandIn> standIns = state.standIns(partition);
            if (standIns.isEmpty() || !state.settled(partition) || state.needsRepair(partition) || !allDisksShow())
                continue;
            world.trace.count("looks at the copies of a node that is passed over", 1);
            require(outlivesAnyTwo(partition), () -> "some history is on fewer than three disks, with " + standIns);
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
        List<List<PieceStore.Held>> disks = new ArrayList<>();
        for (Server server : world.servers) {
            Incarnation incarnation = server.incarnation();
            if (incarnation != null) disks.add(incarnation.pieces().inventory(partition));
        }
        disks.removeIf(List::isEmpty);
        for (int first = 0; first < disks.size(); first++) {
            for (int second = 0; second <= first; second++) {
                List<PieceId> left = new ArrayList<>();
                for (int disk = 0; disk < disks.size(); disk++)
                    if (disk != first && disk != second) disks.get(disk).forEach(held -> left.add(held.id()));
                if (!reaches(left, state.head(partition))) return false;
            }
        }
        return !disks.isEmpty() || state.head(partition) == 0;
    }

    private static boolean reaches(List<PieceId> pieces, long head) {
        List<PieceId> inOrder = new ArrayList<>(pieces);
        inOrder.sort(Comparator.comparingLong(PieceId::to));
        Set<Long> reached = new HashSet<>(Set.of(0L));
        for (PieceId piece : inOrder)
            if (piece.last() && reached.contains(piece.from()) && Settled.hasAllParts(inOrder, piece))
                reached.add(piece.to());
        return reached.contains(head);
    }
}
