package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Restoring;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All nodes stop, and their machines run on. */
class MeasuredStopTest extends Script {
    @Test
    void itLeavesNoLagThoughRowsHaveShortLives() {
        serve();
        assertThat(answer(leader(), new AdminRequest.Deploy(0, LedgerJob.version(2))))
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

    @Test
    void aNodeThatWasDownWhileARestoreSetBatchTimeBackIsNotBelieved() {
        serve();
        assertThat(answer(leader(), move(0))).isInstanceOf(Reply.Committed.class);
        world.timeline.runFor(SECOND);
        follower().kill();
        world.timeline.runFor(5 * SECOND);
        long now = state.recent(1).getFirst().timeMillis();
        var restoring = new Restoring("id", now - Duration.ofHours(1).toMillis(), now);
        var withLifetimes = new AdminRequest.Deploy(0, LedgerJob.version(2));
        assertThat(answer(leader(), withLifetimes)).isInstanceOf(Reply.Done.class);
        assertThat(answer(
                        leader(),
                        new AdminRequest.RestoreJob(
                                0,
                                new JobSpec(withLifetimes.deployment().job().jar(), List.of(restoring.toParameter())),
                                state.job().catalog())))
                .isInstanceOf(Reply.Done.class);
        world.timeline.runFor(3 * SECOND);
        long before = lagMillis();
        assertThat(now - state.recent(1).getFirst().timeMillis())
                .isGreaterThan(Duration.ofMinutes(59).toMillis());
        stopAllFor(30 * SECOND);
        assertThat(lagMillis() - before).isBetween(-2000L, 2000L);
    }

    @Test
    void afterAnUnmeasuredStopOfHoursTablesWithLifetimesAreMarked() {
        serve();
        assertThat(answer(leader(), new AdminRequest.Deploy(0, LedgerJob.version(2))))
                .isInstanceOf(Reply.Done.class);
        world.timeline.runFor(2 * SECOND);
        world.servers.forEach(
                server -> server.handicaps.wallStepMillis = Duration.ofHours(3).toMillis());
        restartAll();
        world.timeline.runFor(2 * SECOND);
        assertThat(isMarked("lately")).isTrue();
        assertThat(isMarked("accounts")).isFalse();

        answer(leader(), new AdminRequest.AcceptClock(0));
        world.timeline.runFor(2 * SECOND);
        assertThat(isMarked("lately")).isFalse();
    }

    private boolean isMarked(String table) {
        return state.recent(1).getFirst().isUnfinished(state.job().catalog().tableIndex(table));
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
