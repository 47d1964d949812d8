package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An epoch needs an owner for every partition, and each new owner is lost before it has taken over. */
class RepeatedFaultsTest extends SmallEpochs {
    RepeatedFaultsTest() {
        super(Extra.NONE);
    }

    /** Returns how many epochs committed meanwhile. */
    private long killEachOwnerInTurn() {
        long before = state.committed();
        for (int kills = 0; kills < 20; kills++) {
            Server victim = owner(partition(ACCOUNT));
            victim.kill();
            world.timeline.runFor(400 * MILLI);
            victim.start();
            world.timeline.runFor(100 * MILLI);
        }
        return state.committed() - before;
    }

    @Test
    void commitsResumeAfterTheLastFaultAndNothingIsLost() {
        serve();
        List<Reply> update = addOne(1);
        within(5, () -> !update.isEmpty());
        killEachOwnerInTurn();
        long stalledAt = state.committed();
        within(10, () -> state.committed() > stalledAt + 2);
        assertThat(countNow()).isEqualTo(1);
    }

    @Test
    void expectedToFailTheOtherPartitionsCommitMeanwhile() {
        serve();
        long epochs = killEachOwnerInTurn();
        assertThatThrownBy(() -> assertThat(epochs).isGreaterThan(2)).isInstanceOf(AssertionError.class);
    }
}
