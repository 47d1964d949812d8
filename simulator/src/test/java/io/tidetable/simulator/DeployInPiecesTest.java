package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Extra;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The Kafka records of a stored batch cannot be read again, so no job that would pack them otherwise may get them. */
class DeployInPiecesTest extends SmallEpochs {
    private static final String KAFKA = Catalog.KAFKA_STREAM_PREFIX + "moves:0";
    private static final int EVENTS = 300;
    private static final Request REPACKS = setting("kafka.moves.envelope");

    DeployInPiecesTest() {
        super(Extra.OUTPUTS);
    }

    @Test
    void aDeployThatChangesTheFormatFollowsTheLastPiece() {
        int job = store(KAFKA, EVENTS);
        List<Reply> replies = ask(leader(), REPACKS);
        within(60, () -> state.job().number() > job);

        assertThat(state.arrears().batch()).isEmpty();
        within(10, () -> !replies.isEmpty() && !state.arrears().any());
        assertThat(replies).singleElement().isInstanceOf(Reply.Done.class);
        assertThat(countNow()).isEqualTo(EVENTS);
    }

    @Test
    void itMakesWayForADeployThatKeepsTheFormat() {
        int job = store(KAFKA, 20 * EVENTS);
        List<Reply> held = ask(leader(), REPACKS);

        assertThat(answer(leader(), setting("kafka.other.envelope"))).isInstanceOf(Reply.Done.class);
        assertThat(state.arrears().batch()).isPresent();
        assertThat(state.job().number()).isEqualTo(job + 1);
        assertThat(held)
                .singleElement()
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(Refusal.BUSY));
    }

    @Test
    void aProducersBatchHoldsNoDeployUp() {
        store("producer", 20 * EVENTS);

        assertThat(answer(leader(), REPACKS)).isInstanceOf(Reply.Done.class);
        assertThat(state.arrears().batch()).isPresent();
    }

    /** Returns the number of the running job. */
    private int store(String stream, int events) {
        serve();
        ask(leader(), stream.equals(KAFKA) ? ofKafka(batch(stream, events), 0) : batch(stream, events));
        within(10, () -> state.arrears().batch().isPresent());
        return state.job().number();
    }

    private static Request setting(String name) {
        var parameter = new JobSpec.Parameter(name, "payload");
        return new Request.Deploy(0, Deployment.ofParameters(List.of(parameter)));
    }
}
