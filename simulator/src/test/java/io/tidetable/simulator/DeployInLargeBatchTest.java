package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.simulator.job.Extra;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.catalog.KafkaFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A deploy aborts the epoch of a large batch, so no job gets only a part of that batch. */
class DeployInLargeBatchTest extends SmallEpochs {
    private static final String KAFKA = Catalog.KAFKA_STREAM_PREFIX + "moves:0";
    private static final int EVENTS = 6000;
    private static final Request REPACKS = setting("kafka.moves.envelope");

    DeployInLargeBatchTest() {
        super(Extra.OUTPUTS);
    }

    @Test
    void kafkaRecordsAreLeftToBeReadAgainIfTheDeployChangesTheirFormat() {
        List<Reply> answers = sendKafkaRecords();

        assertThat(answer(leader(), REPACKS)).isInstanceOf(Reply.Done.class);
        within(60, () -> !answers.isEmpty());

        assertThat(answers.getFirst()).isNotInstanceOf(Reply.Committed.class);
        assertThat(state.stream(new StreamId(move(0).source(), KAFKA)).next()).isZero();
        assertThat(((Reply.Row) read(ACCOUNT, state.committed())).found()).isFalse();
    }

    @Test
    void theNewJobGetsThemAllIfItKeepsTheFormat() {
        assertAppliedAfter(sendKafkaRecords(), setting("kafka.other.envelope"));
    }

    @Test
    void aProducersBatchHoldsNoDeployUp() {
        serve();
        List<Reply> answers = ask(leader(), batch("producer", EVENTS));
        untilAPartIsApplied();

        assertAppliedAfter(answers, REPACKS);
    }

    private List<Reply> sendKafkaRecords() {
        serve();
        long format = KafkaFormat.of(
                state.job().catalog(), move(0).source(), state.job().spec().parameters());
        List<Reply> answers = ask(leader(), ofKafka(batch(KAFKA, EVENTS), format));
        untilAPartIsApplied();
        return answers;
    }

    private void assertAppliedAfter(List<Reply> answers, Request deploy) {
        assertThat(answer(leader(), deploy)).isInstanceOf(Reply.Done.class);
        assertThat(answers).isEmpty();
        within(60, () -> !answers.isEmpty());
        assertThat(answers).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(countNow()).isEqualTo(EVENTS);
    }

    private static Request setting(String name) {
        var parameter = new JobSpec.Parameter(name, "payload");
        return new AdminRequest.Deploy(0, Deployment.ofParameters(List.of(parameter)));
    }
}
