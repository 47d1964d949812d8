package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An epoch needs an owner for every partition, and each new owner is lost before it has taken over. */
class RepeatedFaultsTest extends SmallEpochs {
    RepeatedFaultsTest() {
        super(Extra.NONE);
    }

    /** Returns after how many of the 20 faults an epoch committed before the next. */
    private long killEachOwnerInTurn(int millisApart) {
        int commits = 0;
        for (int kills = 0; kills < 20; kills++) {
            long before = state.committed();
            Server victim = owner(partition(ACCOUNT));
            victim.kill();
            world.timeline.runFor(millisApart * MILLI * 4 / 5);
            victim.start();
            world.timeline.runFor(millisApart * MILLI / 5);
            if (state.committed() > before) commits++;
        }
        return commits;
    }

    @Test
    void commitsResumeAfterTheLastFaultAndNothingIsLost() {
        serve();
        List<Reply> update = addOne(1);
        within(5, () -> !update.isEmpty());
        killEachOwnerInTurn(500);
        long stalledAt = state.committed();
        // An idle cluster commits no epochs, so another row gets updates.
        var other = new Ledger.Key(Ledger.ACCOUNTS, "other");
        int[] number = {2};
        world.timeline.every(SECOND, () -> addOne(other, number[0]++));
        within(10, () -> state.committed() > stalledAt + 2);
        assertThat(countNow()).isEqualTo(1);
    }

    @Test
    void epochsCommitBetweenFaultsThatComeFasterThanReadLeasesEnd() {
        work();
        assertThat(killEachOwnerInTurn(500)).isGreaterThan(2);
    }

    @Test
    void expectedToFailTheOtherPartitionsCommitMeanwhile() {
        work();
        long epochs = killEachOwnerInTurn(50);
        assertThatThrownBy(() -> assertThat(epochs).isGreaterThan(2)).isInstanceOf(AssertionError.class);
    }
}
