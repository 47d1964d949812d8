package io.tidetable.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.cli.cluster.LocalNode;
import io.tidetable.cli.data.Run;
import io.tidetable.client.Row;
import io.tidetable.kafka.KeptRecord;
import io.tidetable.wire.JobSpec;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

class KafkaSourceTest extends KafkaFixture {
    /** Here, so as to share the broker and the cluster. */
    @Nested
    class Outputs extends OutputChecks {}

    @Nested
    class LostLog extends LostLogChecks {
        LostLog() {
            super(KafkaSourceTest.this);
        }
    }

    @Nested
    class RestoredSink extends RestoredSinkChecks {}

    @Nested
    class Visits extends VisitsChecks {}

    @Test
    void startsOnceAtTheLatestAndReadsLaterPartitionsWhole() throws Exception {
        broker.createTopic(topic, 2);
        send(0, 1, 10);
        deploy("start", "latest");
        awaitStarts(1);
        stopReading();
        broker.admin()
                .createPartitions(Map.of(topic, NewPartitions.increaseTo(3)))
                .all()
                .get();
        for (int partition = 0; partition < 3; partition++) send(partition, 11, 20);
        deploy("start", "latest");
        for (int partition = 0; partition < 3; partition++) awaitEvents(partition, LongStream.rangeClosed(11, 20));

        broker.admin()
                .createPartitions(Map.of(topic, NewPartitions.increaseTo(4)))
                .all()
                .get();
        send(3, 1, 5);
        awaitEvents(3, LongStream.rangeClosed(1, 5));
    }

    /** A consumer follows the name, and would read the new topic's records into the old one's streams too. */
    @Test
    void aTopicThatIsMadeAgainIsReadOnce() throws Exception {
        int partitions = 5;
        broker.createTopic(topic, partitions);
        deploy();
        awaitStarts(1);
        awaitStale(false);
        broker.admin().deleteTopics(List.of(topic)).all().get();
        broker.createTopic(topic, partitions);
        for (int partition = 0; partition < partitions; partition++) send(partition, 1, 10);
        awaitProblem("it has a new id");
        deploy("start", "earliest@" + broker.topicId(topic));
        awaitStarts(2);
        for (int partition = 0; partition < partitions; partition++) send(partition, 11, 20);
        for (int partition = 0; partition < partitions; partition++)
            awaitEvents(partition, LongStream.rangeClosed(1, 20));
    }

    /** One fetch brings them all, and the budget ends several polls in the middle of it. */
    @Test
    void largeCompressedRecordsAreEachReadOnce() throws Exception {
        broker.createTopic(topic, 1);
        try (var zipping = broker.producer(Map.of("compression.type", "gzip"))) {
            for (int number = 1; number <= 40; number++) {
                String value = event(0, number).value().replace("[1]", "[" + " ".repeat(900_000) + "]");
                zipping.send(new ProducerRecord<>(topic, number % 2 == 0 ? null : "key", value))
                        .get();
            }
        }
        deploy();
        awaitEvents(0, LongStream.rangeClosed(1, 40));
    }

    @Test
    void startsAtNamedOffsetsOrATime() throws Exception {
        broker.createTopic(topic, 2);
        for (int partition = 0; partition < 2; partition++) send(partition, 1, 10);
        deploy("start", "1:7");
        awaitEvents(0, LongStream.rangeClosed(1, 10));
        awaitEvents(1, LongStream.rangeClosed(8, 10));

        topic += "Timed";
        broker.createTopic(topic, 1);
        Instant base = Instant.now();
        for (int number = 1; number <= 9; number++) {
            producer.send(new ProducerRecord<>(
                            topic,
                            0,
                            base.plusSeconds(number).toEpochMilli(),
                            null,
                            event(0, number).value()))
                    .get();
        }
        deploy("start", base.plusMillis(3500).toString());
        awaitEvents(0, LongStream.rangeClosed(4, 9));
    }

    @Test
    void expiredOffsetsStopTheirStreamUntilTheyAreGivenUp() throws Exception {
        broker.createTopic(topic, 2);
        send(0, 1, 5);
        deploy();
        awaitEvents(0, LongStream.rangeClosed(1, 5));
        stopReading();
        client.session().sync();
        send(0, 6, 20);
        broker.admin()
                .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(12)))
                .all()
                .get();

        deploy();
        awaitProblem("offsets 5 to 11 of topic " + topic + ", partition 0 expired");
        send(1, 1, 3);
        awaitEvents(1, LongStream.rangeClosed(1, 3));
        awaitEvents(0, LongStream.rangeClosed(1, 5));
        awaitStale(true);
        assertThat(client.status().join().problems()).anyMatch(problem -> problem.contains("15 offsets and"));

        deploy("expired", "skip");
        awaitEvents(0, LongStream.rangeClosed(1, 20).filter(number -> number <= 5 || number > 12));
        awaitStale(false);
        assertThat(deadLetters())
                .singleElement()
                .matches(letter -> letter.getString("cause").matches("offsets 5 to 11 .* were skipped"));
    }

    @Test
    void credentialsPassThroughAndStayOutOfLogs() throws Exception {
        broker.createTopic(topic, 1);
        send(0, 1, 3);
        assertThatThrownBy(() -> deploy("start", "soon")).hasMessageContaining("start is earliest");
        assertThatThrownBy(() -> deployWithPassword("not-the-" + Broker.PASSWORD))
                .hasMessageContaining("Authentication failed")
                .hasMessageNotContaining(Broker.PASSWORD);
        deployWithPassword(Broker.PASSWORD);
        awaitEvents(0, LongStream.rangeClosed(1, 3));
        for (LocalNode node : cluster.nodes()) assertThat(node.log()).content().doesNotContain(Broker.PASSWORD);
    }

    private void deployWithPassword(String password) {
        deploy(
                "bootstrap.servers",
                broker.securedAddress(),
                "security.protocol",
                "SASL_PLAINTEXT",
                "sasl.mechanism",
                "PLAIN",
                "sasl.jaas.config",
                "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"reader\" password=\"%s\";"
                        .formatted(password));
    }

    @Test
    void aTopicThatIsAddedAfterARewindIsReadWhole() throws Exception {
        String other = topic + "Too";
        broker.createTopic(topic, 1);
        broker.createTopic(other, 1);
        send(0, 1, 3);
        for (int number = 1; number <= 4; number++)
            producer.send(new ProducerRecord<>(other, event(1, number).value())).get();
        deploy();
        awaitEvents(0, LongStream.rangeClosed(1, 3));
        Run.on(cluster, "rewind", "events", "--to", "0:2").json();
        soon().until(() -> views(0) == 4);

        client.admin()
                .deploy(new JobSpec(jar, List.of(new JobSpec.Parameter("kafka.events.topic", topic + "," + other))));
        awaitEvents(1, LongStream.rangeClosed(1, 4));
        awaitEvents(0, LongStream.of(1, 2, 3, 3));
    }

    @Test
    void topicsWhoseNamesDifferOnlyAtTheEndAreReadAndRewoundApart() throws Exception {
        List<String> names = List.of("n".repeat(248) + 0, "n".repeat(248) + 1);
        for (int i = 0; i < 2; i++) {
            broker.createTopic(names.get(i), 1);
            producer.send(new ProducerRecord<>(names.get(i), event(i, 1).value()))
                    .get();
            deploy("topic", String.join(",", names.subList(0, i + 1)));
            awaitEvents(i, LongStream.of(1));
        }
        for (int i = 0; i < 2; i++) {
            Run.on(cluster, "rewind", "events", "--topic", names.get(i), "--to", "earliest")
                    .json();
            awaitEvents(i, LongStream.of(1, 1));
        }
    }

    @Test
    void connectionsThatAreNeverAnsweredNorClosedAreGivenUp() throws Exception {
        broker.createTopic(topic, 1);
        send(0, 1, 3);
        try (var front = new HungFront(broker.address())) {
            deploy("bootstrap.servers", front.address());
            awaitProblem("no broker answers");
            front.recover();
            awaitEvents(0, LongStream.rangeClosed(1, 3));
            awaitStale(false);
            stopReading();
        }
    }

    @Test
    void aMirrorWaitsForAStartThatNamesItAndSoDoesTheWayBack() throws Exception {
        broker.createTopic(topic, 1);
        send(0, 1, 10);
        deploy("start", "earliest");
        awaitEvents(0, LongStream.rangeClosed(1, 10));
        try (var mirror = new Broker(folder.resolve("mirror"));
                var copier = mirror.producer(Map.of())) {
            mirror.createTopic(topic, 1);
            for (int number = 1; number <= 12; number++)
                copier.send(event(0, number)).get();
            deploy("start", "earliest", "bootstrap.servers", mirror.address());
            awaitProblem("start=WHERE@" + mirror.topicId(topic));
            awaitProblem("stands at 0:10");
            awaitStale(true);
            deploy("start", "0:10@" + mirror.topicId(topic), "bootstrap.servers", mirror.address());
            awaitEvents(0, LongStream.rangeClosed(1, 12));
        }
        send(0, 11, 13);
        deploy();
        awaitProblem("stands at 0:12");
        deploy("start", "0:12@" + broker.topicId(topic) + ".2");
        awaitEvents(0, LongStream.rangeClosed(1, 13));
    }

    @Test
    void aDeployWithoutParametersGoesOnReadingAndADroppedSourceTakesItsGaugesAlong() throws Exception {
        broker.createTopic(topic, 1);
        deploy();
        client.admin().deploy(new JobSpec(jar, List.of()));
        send(0, 1, 3);
        awaitEvents(0, LongStream.rangeClosed(1, 3));
        soon().untilAsserted(() -> assertThat(metrics())
                .contains("tidetable_kafka_lag_offsets{source=\"events\",topic=\"" + topic + "\"} 0.0"));

        stopReading();
        soon().untilAsserted(() -> assertThat(metrics()).isEmpty());
    }

    @Test
    void aSourceReadsSeveralTopicsAndOneOfThemIsRewoundOnce() throws Exception {
        String other = topic + "Too";
        broker.createTopic(topic, 2);
        broker.createTopic(other, 1);
        send(0, 1, 10);
        send(1, 1, 4);
        for (int number = 11; number <= 13; number++)
            producer.send(new ProducerRecord<>(other, event(0, number).value())).get();
        deploy("topic", topic + "," + other, "start." + other, "0:1");
        soon().until(() -> views(0) == 12 && views(1) == 4);

        assertThat(Run.on(cluster, "rewind", "events", "--to", "0:3").error()).contains("--topic");
        assertThat(Run.on(cluster, "rewind", "events", "--topic", topic, "--to", "0:11")
                        .error())
                .contains("which ends at 10");
        Run.on(cluster, "rewind", "events", "--topic", topic, "--to", "0:7,1:4").json();
        soon().until(() -> views(0) == 15);

        client.admin().deploy(new JobSpec(jar, List.of(new JobSpec.Parameter("kafka.events.expired", "skip"))));
        send(0, 20, 20);
        send(1, 5, 5);
        awaitEvents(1, LongStream.rangeClosed(1, 5));
        awaitEvents(0, LongStream.of(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 13, 8, 9, 10, 20));
    }

    private long views(int partition) {
        Row row = client.session().get("viewers", topic + "-" + partition).row();
        return row == null ? 0 : row.getLong("views");
    }

    @Test
    void recordsThatCouldNotBeDecodedAreSentAgainOnceTheSettingsFit() throws Exception {
        broker.createTopic(topic, 1);
        String payload = "{\"payload\": {\"video\": \"v\", \"watch_ms\": %d}, \"schema\": {}}";
        List<Header> view = List.of(new RecordHeader("kind", "view".getBytes(StandardCharsets.UTF_8)));
        List<String> values =
                List.of(payload.formatted(1), "[%s, %s]".formatted(payload.formatted(2), payload.formatted(3)), "{bad");
        for (String value : values)
            producer.send(new ProducerRecord<>(topic, 0, 3L, topic + "-0", value, view))
                    .get();
        deploy();
        soon().until(() -> deadLetters().size() == 3);
        assertThat(Run.on(cluster, "dead-letters", "list").json().toString())
                .contains("kafka.events.envelope=payload", "\"headers\":{\"kind\":\"view\"},\"value\":\"{bad\"");

        deploy("envelope", "payload", "field.viewer", "key", "field.type", "header:kind", "field.ts", "timestamp");
        Run.on(cluster, "dead-letters", "resend").json();
        awaitEvents(0, LongStream.rangeClosed(1, 3));
        producer.send(new ProducerRecord<>(topic, 0, 4L, topic + "-0", "\0\0\0\0\7" + payload.formatted(4), view))
                .get();
        awaitEvents(0, LongStream.rangeClosed(1, 4));
        assertThat(deadLetters())
                .singleElement()
                .matches(letter -> letter.getString("cause").contains("offset 2: malformed JSON"));
    }

    @Test
    void aMisnamedFieldIsNamedInStatusAndMetrics() throws Exception {
        broker.createTopic(topic, 1);
        deploy();
        producer.send(new ProducerRecord<>(topic, event(0, 1).value().replace("watch_ms", "watchMs")))
                .get();
        awaitProblem("[extra, watchMs] arrive and are not read, while [watch_ms] have not arrived since");
        soon().until(() -> client.status().join().healthy());
        soon().untilAsserted(() -> assertThat(metrics())
                .contains(
                        "tidetable_kafka_unread_field{field=\"watchMs\",source=\"events\",topic=\"" + topic + "\"} 1.0",
                        "tidetable_kafka_absent_field{field=\"watch_ms\",source=\"events\",topic=\"" + topic
                                + "\"} 1.0"));
    }

    @Test
    void aDeployIsRefusedForWhatTheBrokersLackButNotForTheirSilence() throws Exception {
        broker.createTopic(topic, 1);
        int version = client.admin().job().version();
        assertThatThrownBy(() -> deploy("topic", "mistyped")).hasMessageContaining("no topic 'mistyped'");
        assertThatThrownBy(() -> deploy("start", "0:7")).hasMessageContaining("which ends at 0");
        assertThatThrownBy(() -> deploy("start", "1:0")).hasMessageContaining("which the topic lacks");
        assertThat(client.admin().job().version()).isEqualTo(version);

        try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            deploy("bootstrap.servers", "127.0.0.1:" + silent.getLocalPort());
            awaitProblem("no broker answers");
            soon().untilAsserted(() -> assertThat(metrics())
                    .filteredOn(line -> line.contains("lag_offsets"))
                    .isNotEmpty()
                    .allMatch(line -> line.endsWith("NaN")));
            stopReading();
        }
    }

    @Test
    void transactionsAndBadRecordsCountOnceThoughNodesAndTheBrokerDie() throws Exception {
        int partitions = 7;
        broker.createTopic(topic, partitions);
        deploy();
        var finish = new AtomicBoolean();
        var rounds = new AtomicInteger();
        try (var thread = Executors.newSingleThreadExecutor()) {
            Future<?> load = thread.submit(() -> transact(partitions, rounds, finish));
            try {
                awaitMore(rounds);
                String controller = client.status().join().controller();
                LocalNode other = cluster.nodes().stream()
                        .filter(node -> !node.id().equals(controller))
                        .findFirst()
                        .orElseThrow();
                LocalNode.kill(List.of(cluster.node(controller), other));
                cluster.revive();
                awaitMore(rounds);
                broker.kill();
                awaitStale(true);
                awaitProblem("cannot follow topic");
                broker.start();
                awaitMore(rounds);
                cluster.stop();
                cluster.revive();
            } finally {
                broker.start();
                finish.set(true);
            }
            load.get();
        }
        for (int partition = 0; partition < partitions; partition++)
            awaitEvents(partition, LongStream.range(0, rounds.get() * 50L));
        awaitStale(false);
        assertThat(deadLetters())
                .allMatch(letter -> letter.getString("cause").contains("malformed JSON"))
                .map(letter -> new String(
                        KeptRecord.CODEC
                                .decode(letter.getBytes("record"))
                                .value()
                                .bytes(),
                        StandardCharsets.UTF_8))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, rounds.get())
                        .mapToObj(round -> "{bad " + round)
                        .toList());
    }

    /** Waits until the cluster shows rounds that have not been sent yet, so that the next fault hits a running stream. */
    private void awaitMore(AtomicInteger rounds) {
        long events = (rounds.get() + 3) * 50L;
        soon().until(
                        () -> client.session().get("viewers", topic + "-0").row(),
                        row -> row != null && row.getLong("views") >= events);
    }

    /** Each round is an aborted transaction, then a committed one with 50 events a partition and one bad record. */
    private void transact(int partitions, AtomicInteger rounds, AtomicBoolean finish) {
        try (var transactional = broker.producer(
                Map.of("transactional.id", topic, "max.block.ms", 120_000, "transaction.timeout.ms", 300_000))) {
            transactional.initTransactions();
            for (; !finish.get(); rounds.incrementAndGet()) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
                for (boolean commit : List.of(false, true)) {
                    transactional.beginTransaction();
                    for (int i = 0; i < 50 * partitions; i++) {
                        var _ = transactional.send(event(i % partitions, rounds.get() * 50L + i / partitions));
                    }
                    var _ = transactional.send(new ProducerRecord<>(topic, 0, null, "{bad " + rounds.get()));
                    transactional.flush();
                    if (commit) transactional.commitTransaction();
                    else transactional.abortTransaction();
                }
            }
        }
    }
}
