package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Ledger;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.ByteArrayOutputStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each node has one partition, so once its checkpoint has begun no other debt is left to raise the pace. */
class OverdueCheckpointTest extends Script {
    private static final int EVENTS = 8000;

    OverdueCheckpointTest() {
        super(Mode.FAULTS, setup(5, 5, 2, false, 1 << 14));
    }

    @Test
    void aCheckpointThatTakesMinutesAtTheLeastPaceSpeedsUpAsItFallsOverdue() {
        serve();
        var events = new ByteArrayOutputStream();
        for (int i = 0; i < EVENTS; i++)
            events.writeBytes(Ledger.event(
                    "e" + i, new Ledger.Key(Ledger.ACCOUNTS, "a" + i), new Ledger.Key(Ledger.TARGETS, "t" + i), 2));
        int source = state.job().catalog().sourceIndex("moves");
        assertThat(answer(follower(), new Request.Produce(0, 0, source, "s", 0, EVENTS, EVENTS, events.toByteArray())))
                .isInstanceOf(Reply.Committed.class);
        long loaded = state.committed();

        within(
                60,
                () -> IntStream.range(0, state.partitions())
                        .allMatch(partition -> state.checkpoints(partition).newest() >= loaded));
    }
}
