package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.fault.Sickness;
import io.tidetable.simulator.world.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

/** On full machines, a failover's work makes some healthy nodes answer late for a while. They must not be fenced in turn. */
class OneFaultOneFenceTest extends FleetScript {
    private final Sickness sickness = new Sickness(world);

    OneFaultOneFenceTest() {
        super(2);
    }

    @Test
    void aDeathFencesNobody() {
        ordinary().getLast().kill();

        strainSomeNodes();

        assertThat(fences()).isEmpty();
    }

    @Test
    void norDoesTheControllersDeath() {
        leader().kill();

        strainSomeNodes();

        assertThat(fences()).isEmpty();
    }

    @Test
    void aSickNodeIsFencedAloneAndASecondOneAfterTheAftermath() {
        Server first = ordinary().getLast();
        Server second = ordinary().get(ordinary().size() - 2);
        slowDisk(first);
        within(10, () -> !state.nodes().fenced().isEmpty());
        slowDisk(second);

        strainSomeNodes();
        assertThat(fences()).containsExactly(first.name);

        within(15, () -> state.nodes().fenced().size() > 1);
        assertThat(fences()).containsExactly(first.name, second.name);
    }

    @Test
    void aNodeThatStopsDoesNotWaitForTheAftermath() {
        ordinary().getLast().kill();
        world.timeline.runFor(4 * SECOND);

        ordinary().getFirst().setPaused(true);

        within(1, () -> !state.nodes().fenced().isEmpty());
        assertThat(fences()).containsExactly(ordinary().getFirst().name);
    }

    @Test
    void deathsThatNeverEndDoNotShieldASickNode() {
        Server sick = ordinary().getFirst();
        slowDisk(sick);

        for (Server dying : ordinary().reversed().subList(0, 4)) {
            dying.kill();
            world.timeline.runFor(10 * SECOND);
        }

        assertThat(fences()).containsExactly(sick.name);
    }

    private void slowDisk(Server server) {
        server.handicaps.diskDelayNanos = 100 * MILLI;
    }

    /** A tenth of the nodes send late for twenty seconds. */
    private void strainSomeNodes() {
        List<Runnable> cures = ordinary().subList(0, NODES / 10).stream()
                .map(server -> sickness.slowLinks(server, 40 * MILLI))
                .toList();
        world.timeline.runFor(20 * SECOND);
        cures.forEach(Runnable::run);
        world.timeline.runFor(5 * SECOND);
    }
}
