package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.Placement;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is drained so slowly that faults can strike after it has left its last replica set, and before its successors are in sync. */
class NeededCopiesTest extends Script {
    private Server node;

    NeededCopiesTest() {
        super(Mode.FAULTS, setup(7, 7, 2, false, 1 << 8));
    }

    @BeforeEach
    void fill() {
        work();
        quieten();
    }

    private void drainUntilItIsInNoReplicaSet(boolean voter) {
        node = voter ? follower() : world.servers.getLast();
        assertThat(world.control.voters().contains(node)).isEqualTo(voter);
        answer(leader(), new AdminRequest.Drain(0, node.name, true));
        within(120, () -> !state.placed(node.name));
        assertThat(moving()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLossOfAnotherHolderDoesNotMakeItDrained(boolean voter) {
        drainUntilItIsInNoReplicaSet(voter);
        Server holder = moving().getFirst().inSync().stream()
                .map(world::serverAt)
                .filter(server -> !server.equals(leader()))
                .findFirst()
                .orElseThrow();
        holder.kill();
        within(1, () -> state.member(holder.name) == null);
        assertThat(condition()).isEqualTo("draining");
        within(120, () -> moving().isEmpty());
        world.timeline.runFor(10 * SECOND);
        assertThat(condition()).isEqualTo("drained");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewControllerKnowsOfTheMoves(boolean voter) {
        drainUntilItIsInNoReplicaSet(voter);
        long takeovers = state.takeovers();
        world.control.depose();
        within(5, () -> state.takeovers() > takeovers);
        world.timeline.runFor(SECOND / 5);
        assertThat(moving()).isNotEmpty();
        assertThat(condition()).isEqualTo("draining");
        assertThat(status().partitions().shortOfCopies()).isZero();
    }

    @Test
    void itIsRetiredOnlyOnceNothingNeedsIt() {
        drainUntilItIsInNoReplicaSet(true);
        world.timeline.runFor(SECOND / 10);
        assertThat(answer(leader(), new AdminRequest.Retire(0, node.name))).isInstanceOf(Reply.Refused.class);
        within(120, () -> moving().isEmpty());
        world.timeline.runFor(10 * SECOND);
        assertThat(world.control.voters()).doesNotContain(node);
        assertThat(answer(leader(), new AdminRequest.Retire(0, node.name))).isInstanceOf(Reply.Done.class);
    }

    private List<Placement> moving() {
        return IntStream.range(0, state.partitions())
                .mapToObj(state::placement)
                .filter(placement -> !placement.fullyCopied())
                .toList();
    }

    private String condition() {
        return status().nodes().stream()
                .filter(each -> each.id().equals(node.name))
                .map(Status.NodeStatus::state)
                .findFirst()
                .orElseThrow();
    }
}
