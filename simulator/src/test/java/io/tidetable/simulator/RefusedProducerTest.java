package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

/** P6: a producer whose answer a node has refused is on its way to another node, and is not silent of its own accord. */
class RefusedProducerTest extends Script {
    RefusedProducerTest() {
        super(Mode.FAULTS, withShortIntervals(setup(6, 6, 2, false)));
    }

    @Test
    void itIsNotExcused() {
        serve();
        world.timeline.runFor(6 * SECOND);
        Server reader = owner(partition(ACCOUNT));
        Server taker = world.servers.stream()
                .filter(server -> !server.equals(reader) && !server.equals(leader()))
                .findFirst()
                .orElseThrow();
        untilSent(ToExecutor.Tick.class, () -> {});
        world.timeline.runFor(90 * MILLI);
        report(taker);
        report(taker);
        List<Reply> drain = ask(leader(), new AdminRequest.Drain(0, taker.name, true));
        untilSent(ToExecutor.Tick.class, () -> {});
        long askedAt = world.now();
        within(1, () -> !drain.isEmpty());
        world.timeline.runFor(3 * MILLI);

        List<Reply> answer = report(taker);
        world.timeline.runUntil(() -> world.now() >= askedAt + 150 * MILLI, SECOND);

        assertThat(answer).singleElement().isInstanceOf(Reply.Refused.class);
        var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0);
        assertThat(((Reply.Row) answer(reader, read)).stale()).isTrue();
    }

    private List<Reply> report(Server to) {
        long nanos = world.now() + to.clockOffsetNanos;
        return ask(to, new Request.ProgressReport(0, 0, 1, move(0).source(), "s", false, nanos));
    }

    private static Setup withShortIntervals(Setup usual) {
        return new Setup(
                usual.nodes(),
                usual.seeds(),
                usual.partitions(),
                100,
                usual.tuning(),
                usual.sizes(),
                usual.blockBytes(),
                new Setup.Delays(MILLI / 10, MILLI, MILLI, MILLI),
                true);
    }
}
