package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.world.Server;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Workers that never finish an epoch, on nodes whose heartbeats, disks and links are well. */
class StuckWorkersTest extends Script {
    private final Set<String> everFenced = new TreeSet<>();

    StuckWorkersTest() {
        super(Mode.FAULTS, withRareCheckpoints(7, 14));
        world.timeline.every(50 * MILLI, () -> everFenced.addAll(state.nodes().fenced()));
    }

    @Test
    void theOwnerIsFencedAndReturnsOnceItIsWell() {
        work();
        Server sick = follower();
        hang(sick);
        assertThat(status().problems()).anyMatch(line -> line.contains(sick.name) && line.contains("is stuck"));
        sick.handicaps.workersHang = false;
        within(120, () -> state.nodes().fenced().isEmpty());
        trial.settle(Set.of());
        trial.judge();
    }

    @Test
    void soIsTheControllersNode() {
        work();
        hang(leader());
    }

    @Test
    void soAreTwoThatHangTogether() {
        work();
        hang(follower(), leader());
    }

    @Test
    void workThatAlsoHangsOnItsHeirFencesNoSecondNode() {
        work();
        Server first = owner(0);
        world.timeline.every(MILLI, () -> owner(0).handicaps.workersHang = true);
        world.timeline.runFor(180 * SECOND);
        assertThat(everFenced).containsExactly(first.name);
    }

    @Test
    void aJobThatHangsEverywhereFencesNobody() {
        work();
        world.servers.forEach(server -> server.handicaps.workersHang = true);
        world.timeline.runFor(90 * SECOND);
        assertThat(everFenced).isEmpty();
    }

    private void hang(Server... sick) {
        for (Server server : sick) server.handicaps.workersHang = true;
        long committed = state.committed();
        within(10, () -> state.committed() > committed + 5);
        world.timeline.runFor(100 * MILLI);
        assertThat(everFenced)
                .containsExactlyInAnyOrderElementsOf(
                        Stream.of(sick).map(server -> server.name).toList());
    }
}
