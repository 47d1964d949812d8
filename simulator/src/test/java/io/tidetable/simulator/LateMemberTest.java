package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.spi.cluster.TrafficClass;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The limits are so long that no fence helps the cluster to settle. */
class LateMemberTest extends Script {
    LateMemberTest() {
        super(Mode.FAULTS, patient(Tuning.DEFAULTS.suspectAfter(), Duration.ofMinutes(2)));
    }

    @Test
    void aMemberThatAlwaysReportsLateIsNotLeftOutForEver() {
        work();
        follower().handicaps.trafficClassDelayNanos[TrafficClass.PROMPT.ordinal()] = 120 * MILLI;
        world.timeline.runFor(3 * SECOND);

        trial.settle(Set.of());
        trial.judge();
        assertThat(status().counters().nodesSetAside()).isZero();
    }
}
