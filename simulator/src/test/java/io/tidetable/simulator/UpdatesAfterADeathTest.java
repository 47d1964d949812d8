package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lost node holds up its partitions' updates for about 200 ms. They wait neither for the backlog nor for the first epoch. */
class UpdatesAfterADeathTest extends Script {
    private long offset;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void anUpdateIsSavedWhileTheFirstEpochStillRuns(int place) {
        serve();
        Ledger.Key key = keyAwayFromTheController();
        Server victim = world.serverAt(
                state.placement(partition(key)).assigned().peers().get(place).address());
        world.timeline.every(10 * MILLI, () -> ask(leader(), move(offset++)));
        world.timeline.runFor(6 * SECOND);

        untilSent(ToExecutor.Opening.class, victim::kill);
        long died = world.now();
        long committed = state.committed();
        within(1, () -> state.member(victim.name) == null);
        untilSent(ToExecutor.Tick.class, () -> world.servers.forEach(node -> node.handicaps.workSlowdown = 400));
        world.timeline.runFor(10 * MILLI);
        var edit = new RowUpdate.Edit(Ledger.COUNT, true, Ledger.varint(2));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(key.table(), key.bytes(), false, List.of(edit)));
        Reply reply = answer(owner(partition(key)), new Request.Update(0, 0, 7, 1, Request.Update.CALLER_KEY, body));

        assertThat(reply).isInstanceOf(Reply.Saved.class);
        assertThat(world.now() - died).isLessThan(250 * MILLI);
        assertThat(state.committed()).isEqualTo(committed);
    }

    private Ledger.Key keyAwayFromTheController() {
        for (int i = 0; ; i++) {
            var key = new Ledger.Key(Ledger.ACCOUNTS, "a" + i);
            if (!state.placement(partition(key)).assigned().names().contains(leader().name)) return key;
        }
    }
}
