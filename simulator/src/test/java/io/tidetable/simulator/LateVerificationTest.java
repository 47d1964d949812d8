package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToReplicator;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.simulator.world.Watcher;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a restart of all, the cluster serves while its nodes verify their files. R13: no disk counts as a copy until then. */
class LateVerificationTest extends Script {
    private static final int VERIFY_SECONDS = 20;

    private long copiedBytes;

    LateVerificationTest() {
        super(Mode.FAULTS, listing(withoutCheckpoints(5, 5)));
    }

    @BeforeEach
    void storeSomeHistory() {
        work();
        world.timeline.runFor(3 * SECOND);
        world.servers.forEach(Server::cutPower);
    }

    @Test
    void itServesFirstAndCopiesNothing() {
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToReplicator.Copy copy)
                    copiedBytes += copy.batch().bytes();
            }
        });
        startWithSlow(world.servers);

        long committed = state.committed();
        within(5, () -> state.committed() > committed + 8);
        quieten();
        assertThat(partitions()).allMatch(p -> state.placement(p).inSync().isEmpty());
        assertThat(status().problems()).anyMatch(line -> line.contains("three whole copies"));

        within(VERIFY_SECONDS, this::isWhole);
        assertThat(copiedBytes).isZero();
        assertThat(partitions()).allMatch(p -> state.checkpoints(p).base() == 0);
        trial.await(trial::scan);
        trial.judge();
    }

    @Test
    void aDamagedDiskCountsOnlyOnceItIsRepaired() {
        Server damaged = holders(0).getLast();
        // The first nine files, all of which list their chunks.
        damaged.drive().flipInEach("lineage-00000000000");
        startWithSlow(List.of(damaged));
        world.timeline.runFor(3 * SECOND);
        quieten();
        assertThat(partitions()).noneMatch(p -> state.placement(p).inSync().contains(damaged.name));

        within(2 * VERIFY_SECONDS, this::isWhole);
        List<Server> others =
                holders(0).stream().filter(server -> !server.equals(damaged)).toList();
        world.servers.forEach(Server::cutPower);
        for (Server other : others) other.swapDrive(other.drive().blank());
        world.servers.forEach(Server::start);

        trial.await(trial::scan);
        trial.judge();
    }

    @Test
    void aNodeMayDieBeforeAnyHasVerified() {
        startWithSlow(world.servers);

        Server lost = owner(0);
        lost.cutPower();
        lost.swapDrive(lost.drive().blank());
        long committed = state.committed();
        within(8, () -> state.committed() > committed + 4);
        quieten();
        lost.start();

        within(2 * VERIFY_SECONDS, this::isWhole);
        trial.await(trial::scan);
        trial.judge();
    }

    private void startWithSlow(List<Server> slow) {
        for (Server server : slow) server.handicaps.verifyNanos = VERIFY_SECONDS * SECOND;
        long committed = state.committed();
        world.servers.forEach(Server::start);
        within(5, () -> state.committed() > committed + 2);
    }

    private boolean isWhole() {
        return partitions().allMatch(p -> state.settled(p) && state.placement(p).complete());
    }

    private List<Server> holders(int partition) {
        return state.placement(partition).assigned().peers().stream()
                .map(peer -> world.serverAt(peer.address()))
                .toList();
    }

    private IntStream partitions() {
        return IntStream.range(0, state.partitions());
    }

    private static Setup listing(Setup usual) {
        return new Setup(
                usual.nodes(),
                usual.seeds(),
                usual.partitions(),
                usual.intervalMillis(),
                usual.tuning(),
                usual.sizes().listingFrom(1),
                usual.blockBytes(),
                usual.delays(),
                usual.encoded());
    }
}
