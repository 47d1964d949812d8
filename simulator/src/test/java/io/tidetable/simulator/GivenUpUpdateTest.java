package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Reply;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The simulator's job cannot make 256 MiB, so the script reports an overflow of each epoch that would run one update's change. */
class GivenUpUpdateTest extends SmallEpochs {
    private boolean givenUp;

    GivenUpUpdateTest() {
        super(Extra.OUTPUTS, setup(5, 11, 2, false), 1 << 20);
    }

    @Test
    void onlyItsChangeIsADeadLetterAndEveryUpdateStands() {
        serve();
        List<Ledger.Key> others = IntStream.range(0, 30)
                .mapToObj(i -> new Ledger.Key(Ledger.ACCOUNTS, "k" + i))
                .filter(key -> partition(key) != partition(ACCOUNT))
                .toList();
        overflowUntilGivenUp(partition(ACCOUNT));

        addOne(0);
        for (int i = 0; i < others.size(); i++) addOne(others.get(i), i + 1);
        within(30, () -> givenUp);
        within(30, () -> state.wholeEpoch() == state.committed() && state.head(partition(ACCOUNT)) > 0);
        assertThat(answer(leader(), move(0))).isInstanceOf(Reply.Committed.class);

        assertThat(status().counters().deadLetters()).isEqualTo(1);
        for (Ledger.Key key : others)
            assertThat(((Reply.Row) read(key, state.committed())).found()).isTrue();
        assertThat(countNow()).as("one from the update, and one from the event").isEqualTo(2);
    }

    private void overflowUntilGivenUp(int partition) {
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (givenUp || !to.equals(owner(partition)) || !(message instanceof ToExecutor.Opening opening)) return;
                ShuffleBudget.Scope scope = opening.shuffleBudget().scope();
                if (!scope.includes(partition)) return;
                givenUp = scope.givenUp();
                var overflowed = new ToController.Overflowed(opening.epoch().epoch());
                if (!givenUp) world.timeline.after(0, () -> tell(from, to, overflowed));
            }
        });
    }

    private void tell(Server controller, Server sender, Message message) {
        trial.epochs.sent(sender, controller, message);
        Objects.requireNonNull(controller.incarnation())
                .node()
                .receive(
                        Objects.requireNonNull(state.member(sender.name)).peer(),
                        new Envelope(state.routingVersion(), message));
    }
}
