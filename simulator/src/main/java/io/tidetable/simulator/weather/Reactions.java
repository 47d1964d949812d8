package io.tidetable.simulator.weather;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** What the cluster does during a measurement, as its control log shows it. */
public final class Reactions implements Watcher {
    /**
     * @param fenced a node's name for each time that it was fenced, in order
     * @param mostOwned the most partitions that one node had, over an even share
     */
    public record Summary(
            long longestGapNanos, List<String> fenced, int newControllers, long bases, double mostOwned) {}

    private final World world;
    private final ClusterState state;
    private final List<String> fenced = new ArrayList<>();
    private Set<String> fencedNow;
    private long epoch;
    private long epochAt;
    private long longestGap;
    private long controller;
    private int newControllers;
    private long bases;
    private int mostOwned;

    /** @param state one that is brought up to date by an earlier watcher */
    public Reactions(World world, ClusterState state) {
        this.world = world;
        this.state = state;
        fencedNow = Set.copyOf(state.nodes().fenced());
        controller = state.controller().incarnation();
        epoch = state.committed();
        epochAt = world.now();
    }

    public Summary summary() {
        return new Summary(
                Math.max(longestGap, world.now() - epochAt),
                List.copyOf(fenced),
                newControllers,
                bases,
                (double) mostOwned * world.servers.size() / state.partitions());
    }

    @Override
    public void committed(byte[] controlRecord) {
        for (Decision decision : Proposal.CODEC.decode(controlRecord).decisions())
            if (decision instanceof Decision.Checkpoint checkpoint && checkpoint.base()) bases++;
        state.nodes().fenced().stream()
                .filter(node -> !fencedNow.contains(node))
                .sorted()
                .forEach(fenced::add);
        fencedNow = Set.copyOf(state.nodes().fenced());
        if (state.controller().incarnation() != controller) newControllers++;
        controller = state.controller().incarnation();
        int[] owned = new int[state.layout().owners().size()];
        for (int owner : state.layout().routing().nodeOfPartition()) mostOwned = Math.max(mostOwned, ++owned[owner]);
        if (state.committed() == epoch) return;
        longestGap = Math.max(longestGap, world.now() - epochAt);
        epoch = state.committed();
        epochAt = world.now();
    }
}
