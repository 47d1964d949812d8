package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import java.util.List;
import org.junit.jupiter.api.Test;

class OtherSeedsTest extends Script {
    OtherSeedsTest() {
        super(Mode.FAULTS, withFiveFounders(setup(6, 6, 2, false)));
    }

    private static Setup withFiveFounders(Setup usual) {
        return new Setup(
                usual.nodes(),
                5,
                usual.partitions(),
                usual.intervalMillis(),
                usual.tuning(),
                usual.sizes(),
                usual.blockBytes(),
                usual.delays(),
                true);
    }

    @Test
    void aNewNodeJoinsThroughAMemberWhoseOwnSeedsIncludeTheController() {
        List<Server> founders = world.servers.subList(0, 5);
        founders.forEach(Server::start);
        within(30, () -> founders.stream().allMatch(Server::ready));
        Server added = world.servers.getLast();
        added.ownSeeds = founders.stream()
                .map(server -> server.name)
                .filter(name -> !name.equals(state.controller().name()))
                .limit(1)
                .toList();

        added.start();

        within(10, added::ready);
        assertThat(state.member(added.name)).isNotNull();
    }
}
