package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.simulator.world.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The simulated control log loses nothing, so a disk is given the lineage that epochs after the log's end would have left. */
class OldControlLogTest extends Script {
    private Server restartWithLineage(long epochsPastHead) {
        serve();
        answer(leader(), move(0));
        int partition = partition(ACCOUNT);
        Server follower = world.serverAt(state.placement(partition).standby().address());
        long from = state.head(partition) + epochsPastHead;
        var id = new ChunkId(partition, 1, ChunkId.Kind.LINEAGE, from, from + 1, 0, true);
        var batch = ChunkBatch.of(List.of(new HistoryChunk(id, List.of(new byte[1]))));
        follower.incarnation().chunks().put(List.of(batch), () -> {});
        world.timeline.runFor(SECOND / 10);
        world.servers.forEach(Server::cutPower);
        world.servers.forEach(Server::start);
        within(20, () -> follower.ready() || !follower.running());
        return follower;
    }

    @Test
    void aNodeWhoseDiskShowsALostCommitStopsAndNothingGoesOn() {
        Server witness = restartWithLineage(1);
        assertThat(witness.haltedFor()).contains("the control log has lost committed epochs");
        long epoch = state.committed();
        world.timeline.runFor(20 * SECOND);
        assertThat(state.committed()).isEqualTo(epoch);
    }

    @Test
    void theLineageOfAnEpochThatWasOpenShowsNothing() {
        assertThat(restartWithLineage(0).ready()).isTrue();
    }
}
