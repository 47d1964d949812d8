package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Alarms;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.wire.Reply;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Batch time has followed calendars that were a month ahead, and cannot go back when they are mended. */
class MendedClocksTest extends Script {
    private static final long MONTH = Duration.ofDays(30).toMillis();

    MendedClocksTest() {
        super(Mode.FAULTS, Extra.TIMERS, setup(5, 5, 2, false));
    }

    @Test
    void aTimerWaitsUntilTheCalendarsHaveReachedItsTime() {
        stepClocks(MONTH);
        serve();
        world.timeline.runFor(2 * SECOND);
        stepClocks(0);
        assertThat(answer(leader(), move(0))).isInstanceOf(Reply.Committed.class);
        world.timeline.runFor(20 * SECOND);
        assertThat(hasRung()).isFalse();
        assertThat(status().healthy()).isFalse();
        assertThat(status().problems().toString()).contains("ahead of the nodes' clocks");

        stepClocks(MONTH);
        world.timeline.runFor(2 * SECOND);
        assertThat(hasRung()).isTrue();
    }

    private boolean hasRung() {
        return ((Reply.Row) read(new Ledger.Key(Alarms.RINGS, "e0"), state.committed())).found();
    }

    private void stepClocks(long millis) {
        world.servers.forEach(server -> server.handicaps.wallStepMillis = millis);
    }
}
