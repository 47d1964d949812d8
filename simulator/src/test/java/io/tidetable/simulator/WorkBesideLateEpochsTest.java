package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.Placement;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Planned work yields while every epoch takes longer than an interval. */
class WorkBesideLateEpochsTest extends Script {
    private long offset;

    WorkBesideLateEpochsTest() {
        super(Mode.FAULTS, setup(6, 60, 2, false));
    }

    @BeforeEach
    void makeEpochsLate() {
        serve();
        delayEpochs(250 * MILLI);
        world.timeline.every(100 * MILLI, () -> ask(leader(), move(offset++)));
        world.timeline.runFor(5 * SECOND);
    }

    @Test
    void queriesAndBackupsGetNoSpareTimeUntilEpochsAreOnTimeAgain() {
        Server node = follower();
        assertThat(world.timeline.runUntil(() -> !node.holdsBackground(), 10 * SECOND))
                .isFalse();

        delayEpochs(0);

        within(3, () -> !node.holdsBackground());
    }

    @Test
    void aDrainMovesFewPartitionsAtATimeAndEnds() {
        Server drained = follower();
        ask(leader(), new AdminRequest.Drain(0, drained.name, true));

        within(300, () -> {
            assertThat(IntStream.range(0, state.partitions())
                            .mapToObj(state::placement)
                            .filter(Placement::hasTransferTarget)
                            .count())
                    .isLessThanOrEqualTo(4);
            return !state.placed(drained.name);
        });
    }

    private void delayEpochs(long nanos) {
        world.servers.forEach(server -> server.handicaps.trafficClassDelayNanos[TrafficClass.EPOCH.ordinal()] = nanos);
    }
}
