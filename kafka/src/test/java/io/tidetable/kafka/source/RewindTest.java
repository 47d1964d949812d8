package io.tidetable.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.kafka.common.ReadingState;
import io.tidetable.kafka.common.Topic;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec.Parameter;
import io.tidetable.wire.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The running job has a rewind to the topic's second reading. */
class RewindTest {
    private static final Catalog CATALOG =
            new Catalog(1, List.of(), List.of(new Catalog.Source("events", List.of(), true)));
    private static final List<Parameter> RUNNING = List.of(
            new Parameter("kafka.events.topic", "clicks"),
            new Parameter("kafka.events.bootstrap.servers", "127.0.0.1:1"),
            new Parameter("kafka.events.start", "latest@ID.2"));

    @Test
    void onceThatHasStartedAnotherRewindNamesTheThird() {
        assertThat(rewindWhileReading("ID.2")).extracting(Parameter::value).containsExactly("earliest@ID.3");
    }

    @Test
    void untilThenAnotherRewindIsRefused() {
        assertThatThrownBy(() -> rewindWhileReading("ID")).hasMessageContaining("has yet to take effect");
    }

    private static List<Parameter> rewindWhileReading(String reading) {
        String stream = new Topic("clicks", "", 1).withReading(reading).startStream();
        return Rewind.parameters(
                "events",
                null,
                "earliest",
                RUNNING,
                CATALOG,
                List.of(new Reply.StreamOffset(0, stream, 1, ReadingState.started("clicks"))));
    }
}
