package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MICRO;
import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.core.config.Tuning;
import io.tidetable.simulator.weather.Reactions;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.storage.io.Sizes;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** A large cluster with default limits, under a light load. {@code -DfleetNodes=300} makes it larger, and the tests take minutes. */
abstract class FleetScript extends Script {
    static final int NODES = Integer.getInteger("fleetNodes", 68);

    private Reactions reactions;
    private long offset;

    FleetScript(int partitionsPerNode) {
        var delays = new Setup.Delays(300 * MICRO, 300 * MICRO, MILLI, 2 * MILLI);
        var sizes = new Sizes(1 << 20, 1 << 20, 1 << 12);
        super(
                Mode.FAULTS,
                new Setup(NODES, NODES, partitionsPerNode * NODES, 500, Tuning.DEFAULTS, sizes, 8, delays, false));
    }

    @BeforeEach
    void found() {
        world.dice.endLongDelays();
        serve();
        Server entry = ordinary().get(NODES / 2);
        world.timeline.every(250 * MILLI, () -> ask(entry, move(offset++)));
        world.timeline.runFor(7 * SECOND);
        reactions = new Reactions(world, state);
        world.watch(reactions);
    }

    /** A node's name for each time that it has been fenced. */
    List<String> fences() {
        return reactions.summary().fenced();
    }

    /** The nodes that are not voters. */
    List<Server> ordinary() {
        return world.servers.stream()
                .filter(server -> !world.control.voters().contains(server))
                .toList();
    }
}
