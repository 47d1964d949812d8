package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.simulator.job.Extra;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.BatchOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A batch's kind goes with the batch, from the request to the read task. */
class BatchKindsTest extends SmallEpochs {
    private static final int EVENTS = 300;

    BatchKindsTest() {
        super(Extra.OUTPUTS);
    }

    @Test
    void batchesOfOneStreamMayDifferInKind() {
        serve();
        List<Request.Produce> batches = List.of(move(0), ofKafka(move(1), 0), move(2), ofKafka(move(3), 0));
        batches.forEach(batch -> ask(follower(), batch));
        var stream = new StreamId(move(0).source(), move(0).stream());
        within(10, () -> state.stream(stream).next() == batches.size());
        assertThat(countNow()).isEqualTo(batches.size());
    }

    @Test
    void aLargeBatchKeepsItsKindThroughANewController() {
        serve();
        List<Reply> answers = ask(follower(), ofKafka(batch("records", EVENTS), 0));
        untilAPartIsApplied();
        leader().kill();
        within(60, () -> !answers.isEmpty());
        assertThat(countNow()).isEqualTo(EVENTS);
    }

    @Test
    void aJobsSourceTakesNeitherDatedRowsNorLetters() {
        serve();
        for (BatchKind kind : List.of(BatchKind.DATED_ROWS, BatchKind.RESENT_LETTERS))
            assertThat(answer(leader(), move(0).with(BatchOptions.PLAIN.withKind(kind))))
                    .isInstanceOfSatisfying(
                            Reply.Refused.class,
                            refused -> assertThat(refused.reason()).isEqualTo(Refusal.INVALID));
    }
}
