package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.spi.Caller;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What keeps reads fresh through pauses and joins, whether or not a silent node may be fenced early. */
abstract class SlackScript extends Script {
    private long offset;
    private Server taker;
    private Server reader;
    Server node;

    SlackScript(boolean balance) {
        super(Mode.FAULTS, setup(6, 6, 2, balance));
    }

    @BeforeEach
    void begin() {
        serve();
        taker = leader();
        reader = owner(partition(ACCOUNT));
        node = world.servers.stream()
                .filter(server -> !server.equals(reader) && !server.equals(taker))
                .toList()
                .getLast();
        world.timeline.every(50 * MILLI, () -> ask(taker, move(offset++)));
        world.timeline.runFor(8 * SECOND);
    }

    @Test
    void theQuickBeatLeavesADistantProducerTimeToAnswer() {
        reportAfterEachQuestion(200 * MILLI);
        world.timeline.runFor(2 * SECOND);
        assertThat(staleReadsInTwoSeconds()).isZero();
    }

    @Test
    void pausesOfAnIntervalMakeNoReadStale() {
        for (int i = 0; i < 3; i++) assertThat(pauseAtATick(480)).isZero();
    }

    @Test
    void aNodeThatIsSlowToJoinMakesNoReadStale() {
        node.kill();
        world.timeline.runFor(5 * SECOND);
        node.start();
        untilSent(ToController.WantState.class, () -> node.incarnation().holdUp(1500 * MILLI));
        assertThat(staleReadsInTwoSeconds()).isZero();
    }

    private void reportAfterEachQuestion(long delayNanos) {
        long clock = world.now() + taker.clockOffsetNanos;
        var report = new Request.ProgressReport(0, 0, 1, move(0).source(), "s", false, clock);
        taker.incarnation().node().handle(report, new Caller() {
            @Override
            public void reply(Reply question) {
                world.timeline.after(delayNanos, () -> reportAfterEachQuestion(delayNanos));
            }

            @Override
            public String account() {
                return "";
            }
        });
    }

    /** Returns how many reads were stale. */
    int pauseAtATick(int millis) {
        untilSent(ToExecutor.Tick.class, () -> node.setPaused(true));
        world.timeline.after(millis * MILLI, () -> node.setPaused(false));
        return staleReadsInTwoSeconds();
    }

    private int staleReadsInTwoSeconds() {
        var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0);
        int stale = 0;
        for (int step = 0; step < 200; step++) {
            world.timeline.runFor(10 * MILLI);
            if (((Reply.Row) answer(reader, read)).stale()) stale++;
        }
        return stale;
    }
}
