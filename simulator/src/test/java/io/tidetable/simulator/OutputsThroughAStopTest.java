package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Batch time goes on through a stop of all nodes, and the time of an output's records does not. */
class OutputsThroughAStopTest extends OutputScript {
    private long madeEpoch;

    @BeforeEach
    void makeRecords() {
        serve();
        world.timeline.runFor(2 * SECOND);
        assertThat(answer(leader(), move(0))).isInstanceOf(Reply.Committed.class);
        madeEpoch = state.committed();
    }

    @Test
    void recordsOutliveStopsThatLeaveNoLagAndAreThenDropped() {
        long lag = lagMillis();
        for (int stop = 0; stop < 2; stop++) {
            world.servers.forEach(Server::kill);
            world.timeline.runFor(60 * SECOND);
            long before = state.committed();
            world.servers.forEach(Server::start);
            within(30, () -> state.committed() > before);
            assertThat(lagMillis()).isLessThan(lag + 5000);
        }
        assertThat(shardsWithFirstRecord()).isPositive();
        world.timeline.runFor(5 * SECOND);
        assertThat(shardsWithFirstRecord()).isZero();

        assertThat(answer(leader(), move(1))).isInstanceOf(Reply.Committed.class);
        world.timeline.runFor(5 * SECOND);
        assertThat(slices()).allMatch(slice -> slice.batches().isEmpty());
    }

    @Test
    void theyOutliveTheJumpThatAnOperatorAccepts() {
        long lag = lagMillis();
        world.servers.forEach(server -> server.handicaps.wallStepMillis = 3_600_000);
        assertThat(answer(leader(), new AdminRequest.AcceptClock(0))).isInstanceOf(Reply.Done.class);
        within(5, () -> lagMillis() < lag - 3_000_000);
        assertThat(shardsWithFirstRecord()).isPositive();
    }

    private long shardsWithFirstRecord() {
        return slices().stream()
                .filter(slice -> slice.batches().stream().anyMatch(batch -> batch.epoch() <= madeEpoch))
                .count();
    }

    private long lagMillis() {
        return world.now() / MILLI - state.recent(1).getFirst().timeMillis();
    }
}
