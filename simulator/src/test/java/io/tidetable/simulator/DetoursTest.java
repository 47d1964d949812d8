package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An update that another node passes on keeps the promises of one that goes straight to its owner. */
class DetoursTest extends SmallEpochs {
    private Server owner;
    private Server other;
    private long clockOffsetNanos;

    DetoursTest() {
        super(Extra.NONE);
    }

    @BeforeEach
    void begin() {
        serve();
        owner = owner(partition(ACCOUNT));
        other = world.servers.stream()
                .filter(server -> !server.equals(owner) && !server.equals(leader()))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void anUpdateThatTakesBothWaysAppliesOnce() {
        assertThat(answer(other, detour(add(1)))).isInstanceOf(Reply.Saved.class);
        assertThat(answer(owner, add(1))).isInstanceOf(Reply.Saved.class);
        world.timeline.runFor(2 * SECOND);

        assertThat(countNow()).isOne();
    }

    @Test
    void aTryThatReachesTheOwnerAfterItsLimitIsNotLogged() {
        var reading = (Reply.Clock) answer(other, detour(add(1).before(Long.MAX_VALUE)));
        clockOffsetNanos = reading.nanos() - world.now();
        assertThat(answer(other, timed(1, 200 * MILLI))).isInstanceOf(Reply.Saved.class);

        world.network.delay(other, owner, TrafficClass.PROMPT, 300 * MILLI);
        assertThat(answer(other, timed(2, 200 * MILLI))).isInstanceOf(Reply.Clock.class);
        world.network.delay(other, owner, TrafficClass.PROMPT, 0);
        world.timeline.runFor(2 * SECOND);

        assertThat(countNow()).isOne();
    }

    @Test
    void anUpdateWhoseOwnerIsLostOnTheWayEndsAsUnknown() {
        owner.cutPower();
        List<Reply> replies = ask(other, detour(add(1)));
        within(20, () -> !replies.isEmpty());

        assertThat(replies).singleElement().isInstanceOf(Reply.Unknown.class);
    }

    @Test
    void aPartitionThatDoesNotExistIsRefused() {
        var refused = (Reply.Refused) answer(other, new Request.Detour(state.partitions(), add(1)));

        assertThat(refused.reason()).isEqualTo(Refusal.INVALID);
    }

    private Request timed(int id, long nanos) {
        return detour(add(id).before(world.now() + clockOffsetNanos + nanos));
    }

    private Request detour(Request.Update update) {
        return new Request.Detour(partition(ACCOUNT), update);
    }

    private static Request.Update add(int id) {
        var edit = new RowUpdate.Edit(Ledger.COUNT, true, Ledger.varint(2));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), false, List.of(edit)));
        return new Request.Update(0, 0, 7, id, Request.Update.CALLER_KEY, body);
    }
}
