package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.world.Server;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node whose places have been given away comes back while every epoch is late. Only its work can end such lateness. */
class NewcomerBesideLateEpochsTest extends Script {
    private static final int SHARE = 60;

    private Server newcomer;
    private long offset;

    NewcomerBesideLateEpochsTest() {
        super(Mode.FAULTS, withRareCheckpoints(5, 5 * SHARE));
    }

    @BeforeEach
    void loseANodeAndMakeEpochsLate() {
        serve();
        newcomer = follower();
        newcomer.kill();
        world.timeline.runFor(30 * SECOND);
        world.servers.forEach(
                server -> server.handicaps.trafficClassDelayNanos[TrafficClass.EPOCH.ordinal()] = 250 * MILLI);
        Server entry = leader();
        world.timeline.every(100 * MILLI, () -> ask(entry, move(offset++)));
        world.timeline.runFor(5 * SECOND);
    }

    @Test
    void itHasItsShareWithinHalfAMinuteInFewRoundsAndItsStandbysFollow() {
        long routingVersion = state.routingVersion();
        newcomer.start();

        within(30, () -> owned(newcomer) >= 0.9 * SHARE);
        assertThat(state.routingVersion() - routingVersion).isLessThan(10);

        within(60, () -> standsBy() >= 0.7 * SHARE);
    }

    private long standsBy() {
        return IntStream.range(0, state.partitions())
                .filter(partition -> state.placement(partition).standby().name().equals(newcomer.name))
                .count();
    }
}
