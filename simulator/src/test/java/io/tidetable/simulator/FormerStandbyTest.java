package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.Placement;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** P4 for a pool: one connection updates a row, and another reads it at a standby that has not heard that it left the replica set. */
class FormerStandbyTest extends AccountScript {
    private static final String SERVICE = "moderation";

    FormerStandbyTest() {
        super(setup(8, 16, 2, false));
    }

    @Test
    void noReadLacksTheUpdate() {
        serve();
        world.timeline.runFor(2 * SECOND);
        Server former = world.serverAt(placement().standby().address());
        assertThat(former).isNotEqualTo(leader());

        ask(leader(), new AdminRequest.Drain(0, former.name, true));
        within(30, () -> !placement().assigned().names().contains(former.name));
        world.network.cut(leader(), former);

        List<List<Reply>> tries = new ArrayList<>();
        while (tries.stream().flatMap(List::stream).noneMatch(Reply.Saved.class::isInstance)) {
            assertThat(tries).hasSizeLessThan(1000);
            world.timeline.runFor(5 * MILLI);
            tries.add(askAs(SERVICE, addOne(Request.Update.CALLER_KEY)));
        }

        var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0);
        List<Reply> replies =
                askAs(former, SERVICE, read.from(ReadOptions.Copy.STANDBY).showing(ReadOptions.Updates.OWN, SERVICE));
        within(5, () -> !replies.isEmpty());
        assertThat(replies).noneMatch(reply -> reply instanceof Reply.Row row && !row.found());

        List<Reply> orStale = askAs(
                former,
                SERVICE,
                read.from(ReadOptions.Copy.STANDBY).showing(ReadOptions.Updates.OWN_OR_STALE, SERVICE));
        within(5, () -> !orStale.isEmpty());
        assertThat(orStale).noneMatch(reply -> reply instanceof Reply.Row row && !row.found() && !row.stale());
    }

    private Placement placement() {
        return state.placement(partition(ACCOUNT));
    }
}
