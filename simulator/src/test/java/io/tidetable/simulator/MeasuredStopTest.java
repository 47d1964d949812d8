package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** All nodes stop, and their machines run on. */
class MeasuredStopTest extends Script {
    @Test
    void itLeavesNoLagThoughRowsHaveShortLives() {
        serve();
        assertThat(answer(leader(), new Request.Deploy(0, LedgerJob.version(2))))
                .isInstanceOf(Reply.Done.class);
        world.timeline.runFor(2 * SECOND);
        long before = lagMillis();
        stopAllFor(90 * SECOND);
        assertThat(lagMillis()).isLessThan(before + 1000);
    }

    @Test
    void clocksThatHaveLeaptMeanwhileAreNotBelievedThoughNothingExpires() {
        serve();
        assertThat(answer(leader(), move(0))).isInstanceOf(Reply.Committed.class);
        world.timeline.runFor(100 * MILLI);
        long before = lagMillis();
        world.servers.forEach(
                server -> server.handicaps.wallStepMillis = Duration.ofDays(30).toMillis());
        stopAllFor(30 * SECOND);
        assertThat(answer(leader(), move(1))).isInstanceOf(Reply.Committed.class);
        assertThat(lagMillis() - before).isBetween(-2000L, 2000L);
        assertThat(status().problems()).anyMatch(problem -> problem.contains("accept-clock"));
    }

    private void stopAllFor(long nanos) {
        world.servers.forEach(Server::kill);
        world.timeline.runFor(nanos);
        serve();
        world.timeline.runFor(2 * SECOND);
    }

    private long lagMillis() {
        return world.now() / MILLI - state.recent(1).getFirst().timeMillis();
    }
}
