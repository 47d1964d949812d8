package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.fault.Sickness;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import org.junit.jupiter.api.Test;

/** On every link a few answers in a hundred are late, and most nodes have no partition. A fenced node is still compared fairly. */
class NoisyNetworkTest extends Script {
    NoisyNetworkTest() {
        super(Mode.FAULTS, noisy(withRareCheckpoints(14, 2)));
    }

    @Test
    void aNodeReturnsOnceItIsNoWorseThanTheOthers() {
        work();
        Server node = owner(0).equals(leader()) ? owner(1) : owner(0);
        Runnable cure = new Sickness(world).slowLinks(node, 200 * MILLI);
        within(30, () -> isFenced(node));
        quieten();
        assertThat(world.timeline.runUntil(() -> !isFenced(node), 20 * SECOND))
                .as("it returns while it is sick")
                .isFalse();

        cure.run();
        within(60, () -> state.nodes().fenced().isEmpty());
    }

    private boolean isFenced(Server server) {
        return state.nodes().fenced().contains(server.name);
    }

    private static Setup noisy(Setup usual) {
        Setup.Delays delays = usual.delays();
        return new Setup(
                usual.nodes(),
                usual.seeds(),
                usual.partitions(),
                usual.intervalMillis(),
                usual.tuning(),
                usual.sizes(),
                usual.blockBytes(),
                new Setup.Delays(4 * MILLI, delays.diskNanos(), delays.workNanos(), delays.controlNanos()),
                usual.encoded());
    }
}
