package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.simulator.disk.Drive;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R12: a restarted replica may have an old disk, so its log alone does not settle where the updates end. */
class OldDiskTest extends AccountScript {
    /** @param place the old disk's place in the {@link ReplicaSet}, where the owner comes first */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void anUpdateThatOnlyTheLogsHoldSurvivesARestartOfAllWithOneOldDisk(int place) {
        serve();
        world.timeline.runFor(SECOND);
        ReplicaSet replicas = state.placement(partition(ACCOUNT)).assigned();
        Server victim = world.serverAt(replicas.peers().get(place).address());
        Drive old = victim.drive().copy();
        long committed = state.committed();
        assertThat(answerAs("moderation", addOne(Request.Update.CALLER_KEY))).isInstanceOf(Reply.Saved.class);
        world.servers.forEach(Server::cutPower);
        assertThat(state.committed()).isEqualTo(committed);

        victim.swapDrive(old);
        world.servers.forEach(Server::start);
        within(60, () -> state.committed() > committed && status().healthy());
        world.timeline.runFor(2 * SECOND);

        assertThat(read(ACCOUNT, state.committed())).matches(reply -> reply instanceof Reply.Row row && row.found());
    }
}
