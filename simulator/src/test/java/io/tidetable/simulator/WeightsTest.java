package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.world.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Eighteen partitions on nine nodes. The balancer keeps the highest load per weight low, and so rounds small shares down. */
class WeightsTest extends Script {
    WeightsTest() {
        super(Mode.FAULTS, setup(9, 18, 2, true));
    }

    @Test
    void aNodeWhoseShareIsAQuarterOfAPartitionOwnsNone() {
        assertThat(ownedWith(64, 1, 1)).containsExactly(18L, 0L, 0L);
    }

    @Test
    void aNodeWhoseShareIsAWholePartitionOwnsOne() {
        assertThat(ownedWith(64, 4.5, 4.5)).containsExactly(16L, 1L, 1L);
    }

    private List<Long> ownedWith(double... weights) {
        serve();
        List<Server> weighted = world.servers.subList(world.servers.size() - weights.length, world.servers.size());
        for (int i = 0; i < weights.length; i++) {
            weighted.get(i).kill();
            weighted.get(i).weight = weights[i];
        }
        serve();
        world.timeline.runFor(60 * SECOND);
        return weighted.stream().map(this::owned).toList();
    }
}
