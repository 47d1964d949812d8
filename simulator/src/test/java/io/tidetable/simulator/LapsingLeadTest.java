package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.world.Server;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The control log keeps its leader, but that node's controller can no longer do its work. */
class LapsingLeadTest extends Script {
    @Test
    void aControllerWhoseThreadHangsIsReplaced() {
        work();
        Server sick = leader();
        Objects.requireNonNull(sick.incarnation()).holdUp(40 * SECOND);
        awaitEpochsWithout(sick);
        trial.settle(Set.of());
        trial.judge();
    }

    @Test
    void aDeafControllerIsReplacedAndBlamesNobodyElse() {
        work();
        Server sick = leader();
        for (Server other : world.servers) {
            if (other.equals(sick)) continue;
            for (TrafficClass trafficClass : TrafficClass.values()) {
                world.network.delay(other, sick, trafficClass, 3600 * SECOND);
                world.network.delay(sick, other, trafficClass, 3600 * SECOND);
            }
        }
        awaitEpochsWithout(sick);
        assertThat(state.nodes().fitMembers()).hasSize(4);
    }

    @Test
    void aControllerKeepsTheLeadThroughShorterStallsOfItselfAndOfTheOthers() {
        work();
        long takeovers = state.takeovers();
        for (int stall = 0; stall < 10; stall++) {
            world.servers.forEach(
                    server -> Objects.requireNonNull(server.incarnation()).holdUp(2 * SECOND));
            world.timeline.runFor(4 * SECOND);
        }
        assertThat(state.takeovers()).isEqualTo(takeovers);
    }

    @Test
    void aRestartedNodeThatReachesAllButTheControllerGetsAnotherController() {
        work();
        Server first = leader();
        Server node = follower();
        node.kill();
        within(10, () -> state.member(node.name) == null && state.layout().settled());
        world.network.cut(node, first);
        node.start();
        within(60, () -> state.member(node.name) != null);
        assertThat(leader()).isNotEqualTo(first);
    }

    private void awaitEpochsWithout(Server sick) {
        long committed = state.committed();
        within(10, () -> !state.controller().name().equals(sick.name) && state.committed() > committed + 3);
    }
}
