package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToReplicator;
import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node dies with its disk, and the owners copy their history to the newcomers. */
class RepairByCopyTest extends Script {
    private long sentBytes;

    RepairByCopyTest() {
        super(Mode.FAULTS, Extra.WIDE_ROWS, setup(7, 7, 2, false));
    }

    @BeforeEach
    void checkpointAll() {
        work();
        world.timeline.runFor(5 * SECOND);
        quieten();
        within(60, () -> partitions().allMatch(p -> state.checkpoints(p).newest() == state.head(p)));
        world.timeline.runFor(SECOND);
    }

    @Test
    void aRepairSendsWhatTheLostNodeStoredAndNoMore() {
        Server lost = follower();
        long storedBytes = partitions()
                .boxed()
                .flatMap(p -> Objects.requireNonNull(lost.incarnation()).chunks().inventory(p).stream())
                .mapToLong(ChunkStore.Held::bytes)
                .sum();
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToReplicator.Copy copy)
                    sentBytes += copy.batch().bytes();
                if (message instanceof ToReplicator.Store store && !from.equals(to))
                    sentBytes += store.batches().stream()
                            .mapToLong(ChunkBatch::bytes)
                            .sum();
            }
        });

        loseAndRepair(lost);

        assertThat(sentBytes).isBetween(storedBytes, storedBytes * 11 / 10);
    }

    @Test
    void theNewcomerAloneCanRebuildThePartition() {
        List<Server> holders = holders(0);
        Server lost = holders.stream()
                .skip(1)
                .filter(server -> !server.equals(leader()))
                .findFirst()
                .orElseThrow();
        loseAndRepair(lost);

        world.servers.forEach(Server::cutPower);
        for (Server holder : holders) holder.swapDrive(holder.drive().blank());
        world.servers.forEach(Server::start);

        trial.await(trial::scan);
        trial.judge();
    }

    private void loseAndRepair(Server lost) {
        lost.cutPower();
        within(
                120,
                () -> state.member(lost.name) == null
                        && partitions()
                                .allMatch(p ->
                                        state.settled(p) && state.placement(p).complete()));
    }

    private List<Server> holders(int partition) {
        return state.placement(partition).assigned().peers().stream()
                .map(peer -> world.serverAt(peer.address()))
                .toList();
    }

    private IntStream partitions() {
        return IntStream.range(0, state.partitions());
    }
}
