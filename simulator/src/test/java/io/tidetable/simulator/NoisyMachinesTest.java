package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

/** Machines that are alike, but whose hosts make each of them quicker and slower by turns. */
class NoisyMachinesTest extends FleetScript {
    private static final int TASK_MILLIS = 30;

    NoisyMachinesTest() {
        super(6);
    }

    @Test
    void noPartitionMovesAndNoNodeIsFenced() {
        var noise = new Random(1);
        world.timeline.every(
                2 * SECOND,
                () -> world.servers.forEach(server -> server.handicaps.workSlowdown =
                        (int) Math.ceil(TASK_MILLIS * Math.exp(noise.nextGaussian(0, 0.5)))));
        long routingVersion = state.routingVersion();

        world.timeline.runFor(90 * SECOND);

        assertThat(fences()).isEmpty();
        assertThat(state.routingVersion()).isEqualTo(routingVersion);
    }
}
