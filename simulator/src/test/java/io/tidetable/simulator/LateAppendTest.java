package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToReplicator;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

/** P4 for a pool: an update is acknowledged by its epoch's commit, while the standby has neither its append nor that commit. */
class LateAppendTest extends AccountScript {
    private static final String SERVICE = "moderation";

    LateAppendTest() {
        super(setup(8, 16, 2, false));
    }

    @Test
    void theStandbyHoldsTheReadBack() {
        serve();
        world.timeline.runFor(2 * SECOND);
        Server owner = owner(partition(ACCOUNT));
        Server standby =
                world.serverAt(state.placement(partition(ACCOUNT)).standby().address());
        assertThat(List.of(owner, standby)).doesNotContain(leader());

        world.network.delay(owner, standby, TrafficClass.PROMPT, 3 * SECOND / 2);
        List<Reply> saved = askAs(SERVICE, addOne(Request.Update.CALLER_KEY));
        untilSent(
                ToReplicator.Stored.class,
                () -> world.network.delay(leader(), standby, TrafficClass.PROMPT, SECOND / 4));
        within(1, () -> !saved.isEmpty());
        long stamp = ((Reply.Saved) saved.getFirst()).stamp();

        var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 1500);
        List<Reply> replies =
                askAs(standby, SERVICE, read.from(ReadOptions.Copy.STANDBY).showing(ReadOptions.Updates.OWN, SERVICE));
        within(5, () -> !replies.isEmpty());
        assertThat(replies.getFirst()).isInstanceOfSatisfying(Reply.Row.class, row -> {
            assertThat(row.epoch()).isGreaterThanOrEqualTo(stamp);
            assertThat(row.found()).isTrue();
        });
    }
}
