package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A drained node is lost without a sign, and then an owner dies whose standby has fallen behind the newest checkpoint. The
 * standby asks every member for the lineage that it lacks, and the open epoch waits for that standby.
 */
class LostDrainedNodeTest extends Script {
    private Server drained;
    private int partition;
    private long offset;

    LostDrainedNodeTest() {
        super(Mode.FAULTS, SmallEpochs.withSmallBacklogs(setup(7, 7, 2, false), 256));
    }

    @BeforeEach
    void drain() {
        serve();
        partition = partition(ACCOUNT);
        drained = world.servers.subList(5, 7).stream()
                .filter(server -> !state.placement(partition).assigned().names().contains(server.name))
                .findFirst()
                .orElseThrow();
        answer(leader(), new AdminRequest.Drain(0, drained.name, true));
        within(60, () -> !state.needsCopyOn(drained.name));
        commitMove();
    }

    @Test
    void epochsGoOnWhenItIsRetiredWhileALoadIsUnderWay() {
        List<Reply> replies = loseItAndTheOwnerOfALaggingStandby();

        assertThat(answer(leader(), new AdminRequest.Retire(0, drained.name))).isInstanceOf(Reply.Done.class);

        within(60, () -> !replies.isEmpty());
        assertThat(replies.getFirst()).isInstanceOf(Reply.Committed.class);
        within(5, () -> state.member(drained.name) == null);
    }

    @Test
    void aStandbyBehindACheckpointDoesNotWaitForItsAnswer() {
        List<Reply> replies = loseItAndTheOwnerOfALaggingStandby();

        within(60, () -> !replies.isEmpty());

        assertThat(replies.getFirst()).isInstanceOf(Reply.Committed.class);
        assertThat(state.member(drained.name)).as("it is yet to be removed").isNotNull();
    }

    /** Whatever holds that recovery up might be waiting for the lost node. */
    @Test
    void itsRemovalDoesNotWaitForAnEpochThatWaitsForARecovery() {
        Server owner = owner(partition);
        standby().handicaps.memoryPressure = 0.95;
        world.timeline.runFor(5 * SECOND);
        standby().handicaps.workSlowdown = 100_000;
        drained.cutPower();
        ask(standby(), move(offset));
        owner.kill();
        untilSent(ToExecutor.Opening.class, () -> {});
        long committed = state.committed();

        answer(leader(), new AdminRequest.Retire(0, drained.name));

        within(1, () -> state.member(drained.name) == null);
        assertThat(state.layout().settled()).isFalse();
        assertThat(state.committed()).isEqualTo(committed);
    }

    /** Returns the replies to an event that is in the epoch which is then open. */
    private List<Reply> loseItAndTheOwnerOfALaggingStandby() {
        Server standby = standby();
        standby.handicaps.standbyDelayNanos = 6 * SECOND;
        long awakeAt = world.now() + 6 * SECOND;
        for (int i = 0; i < 6; i++) commitMove();
        standby.handicaps.standbyDelayNanos = 0;
        within(10, () -> state.checkpoints(partition).newest() == state.head(partition));
        assertThat(world.now()).as("the standby is still starved").isLessThan(awakeAt);

        drained.cutPower();
        world.timeline.runFor(awakeAt + SECOND - world.now());
        owner(partition).kill();
        List<Reply> replies = ask(standby, move(offset));
        untilSent(ToExecutor.Opening.class, () -> {});
        assertThat(owner(partition)).isEqualTo(standby);
        return replies;
    }

    private Server standby() {
        return world.serverAt(
                state.placement(partition).assigned().peers().get(1).address());
    }

    private void commitMove() {
        assertThat(answer(owner(partition), move(offset++))).isInstanceOf(Reply.Committed.class);
    }
}
