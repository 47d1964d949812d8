package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Workers are hurried when epochs wait for a recovery, even if standbys leave nothing to load. */
class HurryTest extends Script {
    HurryTest() {
        super(Mode.FAULTS, setup(6, 12, 2, false));
        serve();
    }

    @Test
    void everySurvivorHurriesAfterADeath() {
        Server lost = follower();
        lost.kill();
        assertOthersHurry(lost);
    }

    @Test
    void andAfterANodeIsFenced() {
        Server silent = follower();
        silent.setPaused(true);
        assertOthersHurry(silent);
    }

    @Test
    void nobodyHurriesForAPlannedMove() {
        Server leaving = follower();
        answer(leader(), new AdminRequest.Drain(0, leaving.name, true));
        within(30, () -> !state.placed(leaving.name));

        assertThat(world.servers).allMatch(server -> server.hurries() == 0);
    }

    private void assertOthersHurry(Server absent) {
        List<Server> others =
                world.servers.stream().filter(server -> !server.equals(absent)).toList();
        assertThat(others).allMatch(server -> server.hurries() == 0);

        within(3, () -> others.stream().allMatch(server -> server.hurries() > 0));
    }
}
