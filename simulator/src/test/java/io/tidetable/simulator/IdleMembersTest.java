package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.fault.Sickness;
import org.junit.jupiter.api.Test;

/** Most members own no partition, so they say nothing of how long an owner usually waits for a core. */
class IdleMembersTest extends Script {
    IdleMembersTest() {
        super(Mode.FAULTS, withRareCheckpoints(7, 2));
    }

    @Test
    void ownersThatAllWaitForCoresAreNotFenced() {
        work();
        world.timeline.runFor(5 * SECOND);
        for (int partition = 0; partition < 2; partition++) {
            var _ = new Sickness(world).starve(owner(partition), 3);
            owner(partition).handicaps.workSlowdown = 2000;
        }
        world.timeline.runFor(3 * SECOND);
        assertThat(status().problems()).noneMatch(line -> line.contains("short of processor time"));
        assertThat(state.nodes().fenced()).isEmpty();
    }
}
