package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.RowKey;
import io.tidetable.client.Update;
import io.tidetable.system.support.Run;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.frame.Rejected;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
    void aSinkWaitsAtRecordsThatTheBrokerRefusesAndWritesEachOnceWhenTheLimitIsRaised() throws Exception {
        nameSink("max.request.size", "300");
        Futures.await(send(1, "before"));
        Futures.await(send(30, "z".repeat(200)));
        Futures.await(send(1, "after"));
        awaitProblem("and the sink waits there");
        assertThat(broker.consume(topic, 1)).hasSize(1);

        nameSinkAgain("max.request.size", "3000");

        assertThat(KafkaSinkTest.consume(topic, sent).stream().map(Activity.Seen::number))
                .containsExactlyElementsOf(LongStream.range(0, sent).boxed().toList());
        assertThat(deadLetters()).isEmpty();
    }

    @Test
    void anErasureWaitsForARefusedRecordUntilThatIsGivenUp() throws Exception {
        nameSink("max.request.size", "300");
        String video = "forgotten" + "y".repeat(200);
        for (String each : List.of("before", video, "after")) Futures.await(send(1, each));
        long erasure = client.erase(List.of(RowKey.of("videos", video))).number();
        awaitProblem("records are past their time");
        awaitProblem(SINK + "skip=");
        assertThat(client.erasure(erasure).gone()).isFalse();

        String advice = Futures.await(client.status()).problems().stream()
                .filter(problem -> problem.contains(SINK + "skip="))
                .findAny()
                .orElseThrow();
        Run.on(cluster, "job", "deploy", "--param", advice.substring(advice.indexOf(SINK + "skip=")))
                .json();

        assertThat(broker.consume(topic, 2))
                .hasSize(2)
                .noneMatch(record -> record.value().contains(video));
        soon().until(() -> client.erasure(erasure).gone());
        assertThat(deadLetters()).isEmpty();
    }

    @Test
    void aStoredLetterIsResentOnlyIfItProvesThatTheTopicLacksItsRecordOrTheUserSaysSo() throws Exception {
        nameSink("budget", "1MiB");
        Futures.await(send(1, "v"));
        byte[] record = client.readOutput("activity", OutputCursor.oldest(), 1, Duration.ofSeconds(5))
                .records()
                .getFirst()
                .fields()
                .packed();
        long self = client.map().cluster();
        String cause = "topic " + topic + " (id %s) refused a record of epoch 2 (place %xs0n999999 at 1ms): too large";
        storeLetters(
                record,
                cause.formatted(broker.topicId(topic), self),
                cause.formatted(broker.topicId(topic), self + 1),
                cause.formatted("remade", self),
                "topic " + topic + " refused a record of epoch 2: too large");
        assertThat(resend()).isZero();

        assertThat(resend("--stage", "(sink)")).isOne();
        assertThat(broker.consume(topic, 2)).hasSize(2);

        assertThat(resend("--stage", "(sink)", "--topic-lacks-them")).isEqualTo(3);
        assertThat(broker.consume(topic, 5)).hasSize(5);
        assertThat(deadLetters()).isEmpty();
    }

    private static int resend(String... flags) {
        Object[] words = Stream.concat(Stream.of("dead-letters", "resend"), Stream.of(flags))
                .toArray();
        return Run.on(cluster, words).json().get("resent").asInt();
    }

    /** As sinks once made them. */
    private static void storeLetters(byte[] record, String... causes) {
        var batch = new EventBatch(client.source(Catalog.LETTER_SOURCE), BatchKind.KAFKA_RECORDS);
        for (String cause : causes) {
            byte[] letter = new Rejected(cause, record).toEntry();
            batch.addPacked(letter, 0, letter.length);
        }
        Futures.await(client.send(SinkState.refusalStream("activity"), 0, batch));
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
        return client.map().catalog().outputNames().isEmpty()
                ? List.of()
                : client.readOutput("activity", OutputCursor.oldest(), 1, Duration.ZERO)
                        .records();
    }
}
