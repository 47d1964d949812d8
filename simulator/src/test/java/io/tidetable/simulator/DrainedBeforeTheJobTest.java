package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.cluster.OtherJobs;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Status;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The cluster stands for a named job that starts when three of its eight machines have been drained. */
class DrainedBeforeTheJobTest extends Script {
    DrainedBeforeTheJobTest() {
        super(Mode.FAULTS, setup(8, 16, 2, false));
    }

    @Test
    void drainedMachinesNeitherCountAsFoundersNorGetAShare() {
        List<Server> founders = Stream.of(0, 1, 2, 3, 7).map(world.servers::get).toList();
        List<Server> drained = world.servers.subList(4, 7);
        for (Server server : world.servers)
            server.ownSeeds = founders.stream().map(each -> each.name).toList();
        world.otherJobs = server -> new OtherJobs() {
            @Override
            public boolean drainsThisNode() {
                return drained.contains(server);
            }
        };
        world.servers.subList(0, 7).forEach(Server::start);
        within(60, () -> state.members().size() == 7);
        world.timeline.runFor(5 * SECOND);
        assertThat(state.layout().owners()).isEmpty();

        founders.getLast().start();
        within(60, () -> state.layout().settled());
        assertThat(drained).noneMatch(server -> state.needsCopyOn(server.name));
        assertThat(drained).allMatch(server -> !state.nodes().stopping(server.name));
        within(60, () -> world.control.voters().containsAll(founders));
        assertThat(status().nodes())
                .filteredOn(node -> node.state().equals("drained"))
                .extracting(Status.NodeStatus::id)
                .containsExactlyInAnyOrderElementsOf(
                        drained.stream().map(server -> server.name).toList());
    }
}
