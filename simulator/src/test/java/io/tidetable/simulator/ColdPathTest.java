package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.Placement;
import io.tidetable.simulator.world.Server;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Recovery from checkpoints and lineage alone, which a standby would hide. */
class ColdPathTest extends SettlingScript {

    ColdPathTest() {
        super(Mode.FAULTS, withoutStandbys(5, 5, 2));
    }

    @Test
    void aPartitionThatCannotBeRebuiltDoesNotHoldUpTheRepairOfOthers() {
        work();
        quieten();
        Server owner = world.serverAt(state.placement(0).assigned().owner().address());

        owner.kill();
        for (Server server : world.servers) {
            if (server.running())
                Objects.requireNonNull(server.incarnation()).chunks().drop(0, _ -> true);
        }
        world.timeline.runFor(20 * SECOND);

        assertThat(state.layout().settled()).isFalse();
        assertThat(IntStream.range(1, state.partitions()).filter(state::settled).mapToObj(state::placement))
                .isNotEmpty()
                .allMatch(Placement::fullyCopied);
        owner.start();
    }
}
