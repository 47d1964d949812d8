package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One epoch's lineage may make far more rows than its size suggests. A standby that is loaded from it must stop at the memory limit. */
class StandbyOfALargeEpochTest extends SmallEpochs {
    private static final int EVENTS = 16_000;

    StandbyOfALargeEpochTest() {
        super(Extra.NONE, withoutCheckpoints(5, 5));
    }

    @Test
    void itsLoadStopsWithinTheEpoch() {
        serve();
        List<Reply> answers = produce(leader(), batch("large", EVENTS));
        within(100, () -> !answers.isEmpty());
        restartAll();
        world.timeline.runFor(5 * SECOND);
        long partitionBytes = rowBytes().sum() / (2L * state.partitions());
        long limit = partitionBytes * 18 / 10;

        world.servers.forEach(server -> server.handicaps.mostRowBytes = limit);
        restartAll();

        assertThat(world.timeline.runUntil(() -> rowBytes().anyMatch(bytes -> bytes > limit), 10 * SECOND))
                .isFalse();
        assertThat(countNow()).isEqualTo(EVENTS);
    }

    private LongStream rowBytes() {
        return world.servers.stream()
                .filter(Server::running)
                .mapToLong(
                        server -> Objects.requireNonNull(server.incarnation()).rowBytes());
    }
}
