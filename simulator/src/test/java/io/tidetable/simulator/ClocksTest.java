package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToController;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All calendar clocks are two days ahead, under a job whose rows expire. */
class ClocksTest extends Script {
    private static final long AHEAD_MILLIS = Duration.ofDays(2).toMillis();

    @BeforeEach
    void begin() {
        serve();
        assertThat(answer(leader(), new AdminRequest.Deploy(0, LedgerJob.version(2))))
                .isInstanceOf(Reply.Done.class);
        world.timeline.runFor(2 * SECOND);
    }

    @Test
    void forSecondsTheyExpireNoRowAndLeaveNoTrace() {
        long written = ((Reply.Committed) answer(leader(), move(0))).epoch();
        long before = batchTimeMillis();
        stepClocks(AHEAD_MILLIS);
        var row = (Reply.Row) read(new Ledger.Key(Ledger.LATELY, "t"), written + 1);
        assertThat(row.found()).isTrue();
        world.timeline.runFor(5 * SECOND);
        stepClocks(0);
        world.timeline.runFor(5 * SECOND);

        assertThat(batchTimeMillis() - before).isBetween(9500L, 11_500L);
        assertThat(status().problems()).isEmpty();
    }

    @Test
    void afterAStopBatchTimeWaitsForAnOperatorAndStatusSaysSo() {
        long before = batchTimeMillis();
        stepClocks(AHEAD_MILLIS);
        restartAll();
        world.timeline.runFor(2 * SECOND);
        assertThat(batchTimeMillis() - before).isBetween(1000L, 20_000L);
        assertThat(status().problems()).anyMatch(problem -> problem.contains("accept-clock"));

        assertThat(answer(follower(), new AdminRequest.AcceptClock(0))).isInstanceOf(Reply.Done.class);
        world.timeline.runFor(2 * SECOND);
        assertThat(batchTimeMillis() - before).isGreaterThan(AHEAD_MILLIS);
        assertThat(status().problems()).noneMatch(problem -> problem.contains("accept-clock"));
    }

    @Test
    void aStopOfJustOverTenMinutesIsNotSkipped() {
        long before = batchTimeMillis();
        stepClocks(Duration.ofMinutes(11).toMillis());
        restartAll();
        world.timeline.runFor(2 * SECOND);

        assertThat(batchTimeMillis() - before).isBetween(1000L, 20_000L);
        assertThat(status().problems()).anyMatch(problem -> problem.contains("accept-clock"));
    }

    @Test
    void aStopOfMinutesLeavesTheClusterHealthyAndOneOfDaysDoesNot() {
        long before = batchTimeMillis();
        stepClocks(180_000);
        restartAll();
        within(20, () -> status().healthy());
        world.timeline.runFor(2 * SECOND);
        assertThat(batchTimeMillis() - before).isBetween(180_000L, 205_000L);
        assertThat(status().problems()).noneMatch(problem -> problem.contains("accept-clock"));

        stepClocks(AHEAD_MILLIS);
        world.timeline.runFor(2 * SECOND);
        assertThat(status().healthy()).isFalse();
    }

    @Test
    void anOutageThatSomeMemberHasRunThroughLeavesNoLag() {
        long lagMillis = world.now() / MILLI - batchTimeMillis();
        Server survivor = follower();
        world.servers.stream().filter(server -> !server.equals(survivor)).forEach(Server::kill);
        world.timeline.runFor(90 * SECOND);
        serve();
        world.timeline.runFor(2 * SECOND);
        assertThat(world.now() / MILLI - batchTimeMillis()).isLessThan(lagMillis + 1000);
    }

    @Test
    void norDoesOneAfterWhichThatMemberFirstHearsOfTheLastCommit() {
        long lagMillis = world.now() / MILLI - batchTimeMillis();
        Server survivor = follower();
        untilSent(ToController.Prepared.class, () -> {});
        world.control.stall(100 * MILLI);
        world.timeline.runFor(5 * MILLI);
        survivor.setPaused(true);
        List<Server> others = world.servers.stream()
                .filter(server -> !server.equals(survivor))
                .toList();
        others.forEach(server -> Arrays.fill(server.handicaps.trafficClassDelayNanos, SECOND));
        long before = state.committed();
        within(1, () -> state.committed() > before);
        others.forEach(Server::kill);
        others.forEach(server -> Arrays.fill(server.handicaps.trafficClassDelayNanos, 0));
        survivor.setPaused(false);

        world.timeline.runFor(90 * SECOND);
        serve();
        world.timeline.runFor(2 * SECOND);

        assertThat(world.now() / MILLI - batchTimeMillis()).isLessThan(lagMillis + 1000);
    }

    private void stepClocks(long millis) {
        world.servers.forEach(server -> server.handicaps.wallStepMillis = millis);
    }

    private long batchTimeMillis() {
        return state.recent(1).getFirst().timeMillis();
    }
}
