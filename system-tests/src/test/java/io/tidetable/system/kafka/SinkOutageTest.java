package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.Erasure;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.RowKey;
import io.tidetable.client.Update;
import io.tidetable.system.support.Run;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.catalog.SinkState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A sink that cannot write for longer than its output's time, which is two seconds. */
class SinkOutageTest extends KafkaFixture {
    private static final String SINK = "kafka.output-activity.";

    private long sent;

    @Test
    void recordsWaitForTheBrokerAndEventsWaitOnceThoseHaveUsedUpTheBudget() throws Exception {
        nameSink("budget", "8KiB");
        Futures.await(send(10, "v"));
        broker.consume(topic, 10);

        broker.kill();

        try {
            Futures.await(send(10, "v"));
            awaitProblem("10 records are past their time");
            Futures.await(send(1000, "v"));
            soon().until(() -> sinkState().full());
            awaitProblem("events are pushed back on");
            assertThatThrownBy(() -> Futures.await(send(10, "v"))).hasMessageContaining("used up their budgets");
            client.session().update(Update.of("viewers", "bob").set("banned", true));
            client.session().sync();
            assertThat(Futures.await(client.position("events", topic))).isEqualTo(1020);
        } finally {
            broker.start();
        }

        soon().until(() -> !sinkState().full());
        sent = 1020;
        Futures.await(send(10, "v"));
        assertThat(KafkaSinkTest.consume(topic, sent).stream().map(Activity.Seen::number))
                .containsExactlyElementsOf(LongStream.range(0, sent).boxed().toList());
        soon().until(() -> keptRecords().isEmpty() && client.status().join().healthy());
    }

    @Test
    void aRecordThatTheBrokerRefusesBecomesADeadLetter() throws Exception {
        nameSink("max.request.size", "300");
        String large = "x".repeat(200);
        for (String video : List.of("before", large, "after")) Futures.await(send(1, video));

        assertThat(broker.consume(topic, 2)).noneMatch(record -> record.value().contains(large));
        assertThat(deadLetters())
                .singleElement()
                .matches(letter -> letter.getString("stage").equals("(sink)"));
        assertThat(Run.on(cluster, "dead-letters", "list").json().toString()).contains(large);
        assertThat(Run.on(cluster, "dead-letters", "resend").json().get("kept").asInt())
                .isOne();

        nameSinkAgain("max.request.size", "3000");
        assertThat(Run.on(cluster, "dead-letters", "resend", "--stage", "(sink)")
                        .json()
                        .get("resent")
                        .asInt())
                .isOne();
        assertThat(broker.consume(topic, 3))
                .hasSize(3)
                .last()
                .matches(record -> record.value().contains(large));
        assertThat(deadLetters()).isEmpty();
    }

    @Test
    void aLimitThatIsRaisedWhileRecordsAreRefusedDoublesNone() throws Exception {
        nameSink("max.request.size", "300");
        Futures.await(send(30, "z".repeat(200)));
        soon().until(() -> !deadLetters().isEmpty());

        nameSinkAgain("max.request.size", "3000");
        soon().until(() -> keptRecords().isEmpty());
        Run.on(cluster, "dead-letters", "resend", "--stage", "(sink)").json();

        assertThat(deadLetters()).isEmpty();
        assertThat(KafkaSinkTest.consume(topic, sent).stream().map(Activity.Seen::number))
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(0, sent).boxed().toList());
    }

    @Test
    void anErasureWaitsForTheLetterOfARecordThatIsRefusedWhileItIsPending() throws Exception {
        nameSink("max.request.size", "300");
        String video = "forgotten" + "y".repeat(200);
        long erasure;
        // Without a broker the sink cannot start, and so refuses nothing yet.
        broker.kill();
        try {
            nameSinkAgain("max.request.size", "301");
            Futures.await(send(1, video));
            Erasure begun = client.erase(List.of(RowKey.of("videos", video)));
            assertThat(begun.keptLetters()).isEmpty();
            erasure = begun.number();
        } finally {
            broker.start();
        }

        soon().until(() -> !client.erasure(erasure).waitsFor().toString().contains("until their time has passed"));

        String waitsFor = String.join("", client.erasure(erasure).waitsFor());
        assertThat(waitsFor).contains("new dead letters");
        client.session()
                .update(Update.of(Catalog.DEAD_LETTERS, waitsFor.substring(waitsFor.lastIndexOf(' ') + 1))
                        .delete());
        soon().until(() -> client.erasure(erasure).gone());
        assertThat(deadLetters()).isEmpty();
    }

    @Test
    void aSinkWhoseTopicIsMissingIsRefused() {

        assertThatThrownBy(() -> nameSinkAgain("budget", "1MiB")).hasMessageContaining("no topic '" + topic);
    }

    private void nameSink(String setting, String value) throws Exception {
        soon().until(() -> keptRecords().isEmpty());
        broker.createTopic(topic, 1);
        nameSinkAgain(setting, value);
    }

    private void nameSinkAgain(String setting, String value) {
        List<JobSpec.Parameter> parameters = List.of(
                new JobSpec.Parameter("output_seconds", "2"),
                new JobSpec.Parameter(SINK + "topic", topic),
                new JobSpec.Parameter(SINK + "bootstrap.servers", broker.address()),
                new JobSpec.Parameter(SINK + setting, value));
        client.admin().deploy(new JobSpec(jar, parameters), Set.of("*"));
        Futures.await(client.refresh());
    }

    private CompletableFuture<?> send(int count, String video) {
        var batch = new EventBatch(client.source("events"));
        long from = sent;
        for (; sent < from + count; sent++) {
            Map<String, Object> event = Map.of("viewer", "ann", "video", video, "type", "view", "ts", sent);
            event.forEach((field, value) -> batch.set(batch.source().field(field), value));
            batch.endEvent();
        }
        return client.send(topic, from, batch);
    }

    private static SinkState sinkState() {
        return SinkState.of(Futures.await(client.stream(Catalog.LETTER_SOURCE, SinkState.stream("activity")))
                .state());
    }

    private static List<OutputRecord> keptRecords() {
        return Outputs.names(client.map().catalog()).isEmpty()
                ? List.of()
                : client.readOutput("activity", OutputCursor.oldest(), 1, Duration.ZERO)
                        .records();
    }
}
