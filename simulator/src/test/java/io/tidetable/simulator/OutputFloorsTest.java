package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Announcements;
import io.tidetable.simulator.job.Extra;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import io.tidetable.wire.catalog.OutputFloors;
import io.tidetable.wire.catalog.Outputs;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the controller makes of a deploy that keeps an output's records for less time. */
class OutputFloorsTest extends Script {
    OutputFloorsTest() {
        super(Mode.FAULTS, Extra.OUTPUTS, setup(5, 5, 2, false));
    }

    @Test
    void newRecordsOutliveTheLastThatAnyShardHasAlsoAfterARestartAndNoMore() {
        serve();
        world.timeline.runFor(SECOND);
        assertThat(floorAfterKeeping(100)).isZero();

        long before = now();
        assertThat(answer(follower(), move(0))).isInstanceOf(Reply.Committed.class);
        // Its row's expiry makes the last record.
        world.timeline.runFor(5 * SECOND);
        long quiet = now();
        restartAll();
        world.timeline.runFor(5 * SECOND);
        long kept = Duration.ofDays(100).toMillis();
        long floor = floorAfterKeeping(10);
        assertThat(floor).isBetween(before + kept, quiet + kept);
        assertThat(floorAfterKeeping(1)).isEqualTo(floor);
    }

    @Test
    void aStopCountsAgainstNoRecordFromBeforeTheTimeWasShortened() {
        serve();
        world.timeline.runFor(SECOND);
        floorAfterKeeping(100);
        assertThat(answer(follower(), move(0))).isInstanceOf(Reply.Committed.class);
        floorAfterKeeping(1);

        long day = Duration.ofDays(1).toMillis();
        long before = now();
        world.servers.forEach(server -> server.handicaps.wallStepMillis = 200 * day);
        assertThat(answer(leader(), new AdminRequest.AcceptClock(0))).isInstanceOf(Reply.Done.class);
        within(5, () -> now() > before + 199 * day);
        int table = state.job().catalog().tableIndex(Outputs.PREFIX + Announcements.KEPT);
        assertThat(state.outputClock().millis(table, now() + 99 * day)).isLessThan(before + 100 * day);
        assertThat(state.outputClock().millis(table, now() + 101 * day)).isEqualTo(now() + 101 * day);
    }

    private long now() {
        return state.recent(1).getFirst().timeMillis();
    }

    private long floorAfterKeeping(int days) {
        var parameter = new JobSpec.Parameter(Announcements.KEPT_DAYS, Integer.toString(days));
        var change = new AdminRequest.Deploy(0, Deployment.ofParameters(List.of(parameter)));
        assertThat(answer(leader(), change)).isInstanceOf(Reply.Done.class);
        return OutputFloors.of(state.job().catalog(), Outputs.PREFIX + Announcements.KEPT);
    }
}
