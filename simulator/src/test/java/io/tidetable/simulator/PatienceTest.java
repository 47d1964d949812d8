package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.world.Server;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a node may do and keep its partitions, with a longer {@code suspect-after} and the default {@code stall-after}. */
class PatienceTest extends SettlingScript {
    private Server node;
    private long routingVersion;

    PatienceTest() {
        super(Mode.FAULTS, patient(Duration.ofMillis(1500), Tuning.DEFAULTS.stallAfter()));
    }

    @BeforeEach
    void begin() {
        work();
        world.timeline.runFor(8 * SECOND);
        node = follower();
        routingVersion = state.routingVersion();
    }

    @Test
    void aPauseOfASecondIsWaitedOut() {
        node.setPaused(true);
        world.timeline.runFor(SECOND);
        node.setPaused(false);
        world.timeline.runFor(15 * SECOND);

        assertThat(state.routingVersion()).isEqualTo(routingVersion);
    }

    @Test
    void threeLateEpochsAreBorne() {
        long epoch = state.committed();
        node.handicaps.workSlowdown = 600;
        node.handicaps.trafficClassDelayNanos[TrafficClass.EPOCH.ordinal()] = 50 * MILLI;
        within(10, () -> state.committed() >= epoch + 3);
        node.handicaps.workSlowdown = 1;
        node.handicaps.trafficClassDelayNanos[TrafficClass.EPOCH.ordinal()] = 0;
        world.timeline.runFor(15 * SECOND);
        assertThat(state.routingVersion()).isEqualTo(routingVersion);
    }
}
