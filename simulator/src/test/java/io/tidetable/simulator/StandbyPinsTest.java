package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Selection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A standby keeps a scan's epoch only while epochs have slack. */
class StandbyPinsTest extends StandbyTest.Case {
    private static final long SCAN = 7;

    StandbyPinsTest() {
        super(Mode.FAULTS);
    }

    @Test
    void aScanOutlivesItsOwnerWhileEpochsAreQuick() {
        requireRowsAfterFailover();
    }

    private void requireRowsAfterFailover() {
        assertThat(scanAfterFailover(0))
                .isInstanceOfSatisfying(
                        Reply.Parts.class,
                        reply -> assertThat(reply.parts().getFirst().rows()).isNotEmpty());
    }

    @Test
    void aScanOutlivesItsOwnerThoughTheStandbyWouldFoldInPlace() {
        standby().handicaps.shortOfTime = true;
        requireRowsAfterFailover();
    }

    @Test
    void aStandbyLetsGoOfTheEpochOnceCommitsAreLate() {
        assertThat(scanAfterFailover(state.intervalNanos() / 2))
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(Refusal.EPOCH_GONE));
    }

    private Reply scanAfterFailover(long diskDelayNanos) {
        Server standby = standby();
        assertThat(answer(standby, new Request.Pin(0, SCAN, commitMove(0), 60_000)))
                .isInstanceOf(Reply.Done.class);
        world.servers.forEach(server -> server.handicaps.diskDelayNanos = diskDelayNanos);
        // The second batch waits behind the slow epoch of the first.
        ask(leader(), move(1));
        untilSent(ToExecutor.Opening.class, () -> {});
        commitMove(2);
        world.servers.forEach(server -> server.handicaps.diskDelayNanos = 0);
        for (int offset = 3; offset < 8; offset++) commitMove(offset);
        owner(partition).kill();
        within(10, () -> owner(partition).equals(standby) && state.layout().settled());
        commitMove(8);
        return answer(
                standby,
                new Request.Query(
                        0,
                        new Request.Query.Pinned(SCAN),
                        Selection.allOf(ACCOUNT.table(), false),
                        List.of(partition),
                        new Request.Query.FromRank(0),
                        Request.Query.UNLIMITED));
    }
}
