package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.catalog.KafkaFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Batches of Kafka records that are under way when a deploy changes how records are packed. */
class KafkaFormatTest extends Script {
    private final List<Reply> replies = new ArrayList<>();

    @Test
    void theNewJobGetsNoBatchThatWasPackedForTheOldOneWhetherItWaitsOrComesLate() {
        serve();
        var stream = new StreamId(move(0).source(), move(0).stream());
        long old = format();
        send(0, old);
        within(10, () -> !replies.isEmpty());
        assertThat(replies.getFirst()).isInstanceOf(Reply.Committed.class);

        // An epoch has just ended, so this batch waits for the next, and the deploy gets in first.
        send(1, old);
        var envelope = new JobSpec.Parameter("kafka.moves.envelope", "payload");
        var change = new AdminRequest.Deploy(0, Deployment.ofParameters(List.of(envelope)));
        assertThat(answer(leader(), change)).isInstanceOf(Reply.Done.class);
        world.timeline.runFor(2 * SECOND);
        assertThat(state.stream(stream).next()).isOne();
        send(1, old);
        world.timeline.runFor(2 * SECOND);
        assertThat(state.stream(stream).next()).isOne();
        assertThat(replies).hasSize(3);

        send(1, format());
        within(10, () -> state.stream(stream).next() == 2);
    }

    private long format() {
        return KafkaFormat.of(
                state.job().catalog(), move(0).source(), state.job().spec().parameters());
    }

    private void send(long offset, long format) {
        Request.Produce batch = ofKafka(move(offset), format);
        Objects.requireNonNull(follower().incarnation()).node().handle(batch, new RecordingCaller(replies));
    }
}
