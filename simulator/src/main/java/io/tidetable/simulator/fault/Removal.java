package io.tidetable.simulator.fault;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.simulator.client.Operator;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An operator drains a node, and empties its disk as soon as status calls it drained. That is none of the two losses that
 * the promises allow, so one other disk is lost as the node leaves its last replica set, and another with the removal.
 */
final class Removal {
    private final World world;
    private final ClusterState state;
    private final Operator operator;
    private final DiskFaults disks;
    private final Server node;
    private final List<Runnable> undo = new ArrayList<>();
    private boolean unplaced;
    private boolean over;

    Removal(World world, ClusterState state, Operator operator, DiskFaults disks, Server node) {
        this.world = world;
        this.state = state;
        this.operator = operator;
        this.disks = disks;
        this.node = node;
    }

    /** Returns what ends it. */
    Runnable begin() {
        operator.drain(node, true);
        undo.add(() -> operator.drain(node, false));
        watch();
        return () -> {
            over = true;
            undo.forEach(Runnable::run);
        };
    }

    private void watch() {
        if (over) return;
        world.timeline.after(20 * MILLI, this::watch);
        if (state.cluster() == 0 || state.placed(node.name)) return;
        if (!unplaced) loseAnother();
        unplaced = true;
        long routingVersion = state.routingVersion();
        operator.status(status -> {
            // With too few other nodes left, a new term may have put it to use again since it was asked.
            if (!over && routingVersion == state.routingVersion() && drained(status)) remove();
        });
    }

    private boolean drained(Status status) {
        return status.nodes().stream()
                .anyMatch(each -> each.id().equals(node.name) && each.state().equals("drained"));
    }

    private void remove() {
        over = true;
        world.trace.count("drained nodes removed", 1);
        undoSoon(disks.wipeUncounted(node));
        loseAnother();
    }

    private void undoSoon(Runnable revive) {
        undo.add(revive);
        world.timeline.after(world.dice.spread(100 * MILLI, 3000 * MILLI), revive);
    }

    /** It aims at the last in-sync copies of a partition that is moving, if there is one. */
    private void loseAnother() {
        List<Server> holders = IntStream.range(0, state.partitions())
                .mapToObj(state::placement)
                .filter(placement -> !placement.complete())
                .map(placement -> othersThatRun(placement.inSync().stream().map(world::serverAt)))
                .filter(inSync -> !inSync.isEmpty())
                .min(Comparator.comparingInt(List::size))
                .orElseGet(() -> othersThatRun(world.servers.stream()));
        if (!holders.isEmpty()) undoSoon(disks.wipeIfAllowed(world.dice.pick(holders)));
    }

    private List<Server> othersThatRun(Stream<Server> servers) {
        return servers.filter(other -> !other.equals(node) && other.running()).toList();
    }
}
