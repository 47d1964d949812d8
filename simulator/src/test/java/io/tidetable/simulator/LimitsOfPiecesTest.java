package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What still goes wrong while work is done in pieces. */
class LimitsOfPiecesTest extends SmallEpochs {
    private static final int EVENTS = 3000;
    private static final int EPOCH_BYTES = 192;
    private static final int MAX_KEY_BYTES = 1024;

    LimitsOfPiecesTest() {
        super(Extra.OUTPUTS, setup(5, 5, 2, false), EPOCH_BYTES);
    }

    @Test
    void expectedToFailAnotherStreamIsAnsweredBeforeTheLastPiece() {
        storeABatch(EVENTS / 10);
        List<Reply> small = ask(leader(), move(1));
        within(200, () -> !small.isEmpty());

        assertThatThrownBy(() -> assertThat(state.arrears().batch()).isPresent())
                .isInstanceOf(AssertionError.class);
    }

    /** The repair after the first death has saved a partial epoch, and the last whole one was only in memory. */
    @Test
    void expectedToFailAPartitionThatIsLoadedAfterItsRepairCanBeRead() {
        storeABatch(EVENTS);
        int partition = partition(ACCOUNT);
        within(10, () -> state.head(partition) > state.wholeEpoch());
        world.servers.forEach(
                server -> server.handicaps.trafficClassDelayNanos[TrafficClass.EPOCH.ordinal()] = SECOND / 5);
        owner(partition).kill();
        within(20, () -> state.checkpoints(partition).base() > state.wholeEpoch());
        world.servers.forEach(Server::cutPower);
        world.servers.forEach(Server::start);
        within(20, () -> world.servers.stream().allMatch(Server::ready));

        Reply reply = read(ACCOUNT, state.wholeEpoch());
        assertThat(state.arrears().batch()).isPresent();
        assertThatThrownBy(() -> assertThat(reply).isInstanceOf(Reply.Row.class))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void oneUpdateThatOverflowsAloneStillHasALimit() {
        serve();
        List<Long> limits = new ArrayList<>();
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToExecutor.Opening opening)
                    limits.add(opening.shuffleBudget().mostBytes());
            }
        });
        addOne(new Ledger.Key(Ledger.ACCOUNTS, "k".repeat(MAX_KEY_BYTES)), 0);
        world.timeline.runFor(10 * SECOND);

        assertThat(limits)
                .contains(ShuffleBudget.HIGHEST_BYTES)
                .allMatch(bytes -> bytes <= ShuffleBudget.HIGHEST_BYTES);
    }

    private void storeABatch(int events) {
        serve();
        answer(leader(), move(0));
        ask(leader(), batch("large", events));
        within(10, () -> state.arrears().batch().isPresent());
    }
}
