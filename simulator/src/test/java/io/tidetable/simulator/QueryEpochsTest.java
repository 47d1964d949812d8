package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Selection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An owner judges the epoch of a query's page as it does that of a row. */
class QueryEpochsTest extends Script {
    private static final Request.Query.At NEWEST = new Request.Query.Recent(0, false);

    private long epoch;

    @BeforeEach
    void commitAnEvent() {
        serve();
        epoch = ((Reply.Committed) answer(leader(), move(0))).epoch();
        world.timeline.runFor(SECOND);
    }

    @Test
    void aListingsEpochTurnsStaleOnceItLacksAnEventOfTwoIntervalsAgo() {
        Server owner = owner(partition(ACCOUNT));
        var pinned = new Request.Query.Pinned(Request.Pin.ofListings(epoch));
        answer(owner, new Request.Pin(0, pinned.scan(), epoch, 60_000));
        assertThat(isStale(owner, pinned)).isFalse();

        answer(leader(), move(1));
        world.timeline.runFor(2 * SECOND);

        assertThat(isStale(owner, pinned)).isTrue();
        assertThat(isStale(owner, NEWEST)).isFalse();
    }

    @Test
    void anOwnerThatIsLeftAloneMarksItsPagesAndRefusesThoseThatNeedALease() {
        Server owner = owner(partition(ACCOUNT));
        assertThat(answer(owner, page(NEWEST).needingLease(true))).isInstanceOf(Reply.Parts.class);

        world.servers.stream().filter(server -> !server.equals(owner)).forEach(Server::cutPower);
        world.timeline.runFor(3 * SECOND);

        assertThat(isStale(owner, NEWEST)).isTrue();
        assertThat(answer(owner, page(NEWEST).needingLease(true)))
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(Refusal.UNAVAILABLE));
    }

    private boolean isStale(Server owner, Request.Query.At at) {
        return ((Reply.Parts) answer(owner, page(at))).stale();
    }

    private Request.Query page(Request.Query.At at) {
        return new Request.Query(
                0,
                at,
                Selection.allOf(ACCOUNT.table(), false),
                List.of(partition(ACCOUNT)),
                new Request.Query.FromRank(0),
                10);
    }
}
