package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.StoredBatch;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker may come to read a stored batch long after its epoch was aborted. */
class OvertakenPieceTest extends SmallEpochs {
    private static final int EVENTS = 300;

    OvertakenPieceTest() {
        super(Extra.OUTPUTS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aNodeThatFindsTheRowsFreedGoesOn(int piecesBefore) {
        serve();
        answer(leader(), move(0));
        Server slow = owner(StoredBatch.PARTITION);
        Server other = world.servers.stream()
                .filter(server -> !server.equals(slow) && !server.equals(leader()))
                .findFirst()
                .orElseThrow();
        List<Reply> answers = ask(other, batch("large", EVENTS));
        for (int piece = 0; piece < piecesBefore; piece++) untilAPieceCommits();

        // The commit has a worker free old versions, and the next epoch has one read the batch. Either may come first.
        untilAPieceCommits();
        slow.handicaps.workSlowdown = 120_000;
        world.timeline.runFor(100 * MILLI);
        slow.handicaps.workSlowdown = 1;
        slow.setPaused(true);
        long committed = state.committed();
        within(10, () -> state.committed() > committed + 3);
        slow.setPaused(false);
        world.timeline.runFor(120 * SECOND);

        assertThat(answers).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(countNow()).isEqualTo(1 + EVENTS);
    }

    private void untilAPieceCommits() {
        long before = state.committed();
        within(10, () -> state.committed() > before && state.arrears().batch().isPresent());
    }
}
