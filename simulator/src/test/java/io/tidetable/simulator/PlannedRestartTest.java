package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.disk.Drive;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that stops as planned keeps its copies on its disk, and nothing is copied for it unless it fails to come back. */
class PlannedRestartTest extends Script {
    private Server stopping;
    private boolean repaired;

    PlannedRestartTest() {
        super(Mode.FAULTS, withoutCheckpoints(6, 24));
    }

    @BeforeEach
    void writeHistory() {
        serve();
        for (int offset = 0; offset < 3; offset++) answer(leader(), move(offset));
        trial.await(() -> status().readyForRestart() ? "" : "partitions still move");
        stopping = owner(partition(ACCOUNT));
        world.timeline.every(10 * MILLI, () -> repaired |= needsRepair());
    }

    @Test
    void nothingIsRepairedForANodeThatReturns() {
        stop();
        world.timeline.runFor(10 * SECOND);
        assertThat(status().healthy()).isFalse();
        stopping.start();
        within(20, stopping::ready);
        trial.awaitWhole();

        assertThat(repaired).isFalse();
        assertThat(state.placed(stopping.name)).isTrue();
    }

    @Test
    void theNextNodeMayRestartOnlyOnceTheStandbysAreLoaded() {
        trial.clients.start(false);
        world.timeline.runFor(3 * SECOND);
        quieten();
        world.servers.forEach(server -> server.handicaps.diskDelayNanos = 60 * MILLI);
        restartAll();

        trial.await(() -> status().readyForRestart() ? "" : "the next node may not be restarted");

        assertThat(world.servers)
                .allMatch(server -> server.incarnation().node().standbys().unbuilt() == 0);
    }

    @Test
    void theCopiesOfANodeThatStaysAwayAreRepaired() {
        stop();
        within(70, () -> repaired);
        within(20, () -> partitions().allMatch(p -> state.placement(p).fullyCopied()));
    }

    @Test
    void theCopiesOfANodeThatReturnsWithAnEmptyDiskAreRepairedAtOnce() {
        stop();
        stopping.swapDrive(new Drive(world.dice, world.setup.blockBytes(), _ -> {}));
        stopping.start();
        within(3, () -> repaired);
    }

    @Test
    void itsDiskSavesTheHistoryWhenBothOtherCopiesAreLost() {
        Reply.Row before = (Reply.Row) read(ACCOUNT, state.committed());
        stop();
        world.timeline.runFor(2 * SECOND);
        List<String> others = state.placement(partition(ACCOUNT)).inSync();
        assertThat(others).hasSize(2);
        for (String other : others)
            world.serverAt(other).swapDrive(new Drive(world.dice, world.setup.blockBytes(), _ -> {}));
        world.timeline.runFor(2 * SECOND);
        others.forEach(other -> world.serverAt(other).start());
        world.timeline.runFor(5 * SECOND);
        stopping.start();
        trial.awaitWhole();

        assertThat(read(ACCOUNT, state.committed()))
                .usingRecursiveComparison()
                .ignoringFields("epoch", "stale")
                .isEqualTo(before);
    }

    @Test
    void aNodeThatMayStopIsNotCalledDrainedWhileItsDiskCounts() {
        stopping = world.servers.stream()
                .filter(server ->
                        status().nodes().stream().anyMatch(node -> node.id().equals(server.name) && !node.voter()))
                .findFirst()
                .orElseThrow();
        answer(stopping, new AdminRequest.HandOver(0, stopping.name, true));
        var peer = state.member(stopping.name).peer();
        within(5, () -> !state.holdsUpStop(peer));

        assertThat(state.needsCopyOn(stopping.name)).isTrue();
        assertThat(status().nodes())
                .filteredOn(node -> node.id().equals(stopping.name))
                .singleElement()
                .matches(node -> !node.holdsCopies() && node.state().equals("draining"));
    }

    @Test
    void aNodeThatIsNotDeclaredToReturnLeavesNothingNeededOnItsDisk() {
        Reply.Row before = (Reply.Row) read(ACCOUNT, state.committed());
        List<String> holders = state.placement(partition(ACCOUNT)).inSync();
        answer(stopping, new AdminRequest.HandOver(0, stopping.name));
        trial.await(() -> mayStop(status()) ? "" : "it is still needed");

        for (String holder : holders)
            world.serverAt(holder).swapDrive(new Drive(world.dice, world.setup.blockBytes(), _ -> {}));
        world.timeline.runFor(2 * SECOND);
        holders.forEach(holder -> world.serverAt(holder).start());
        trial.awaitWhole();

        assertThat(read(ACCOUNT, state.committed()))
                .usingRecursiveComparison()
                .ignoringFields("epoch", "stale")
                .isEqualTo(before);
    }

    /** As the node's process judges it. */
    private boolean mayStop(Status status) {
        return !status.controller().equals(stopping.name)
                && status.nodes().stream().anyMatch(node -> node.id().equals(stopping.name) && !node.holdsCopies());
    }

    private void stop() {
        answer(stopping, new AdminRequest.HandOver(0, stopping.name, true));
        var peer = state.member(stopping.name).peer();
        within(5, () -> !state.holdsUpStop(peer) && !state.controller().equals(peer));
        stopping.kill();
        within(2, () -> state.member(stopping.name) == null);
        assertThat(repaired).isFalse();
    }

    private boolean needsRepair() {
        return partitions().anyMatch(p -> state.head(p) > 0 && state.settled(p) && state.needsRepair(p));
    }

    private IntStream partitions() {
        return IntStream.range(0, state.partitions());
    }
}
