package io.tidetable.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidetable.cli.cluster.LocalCluster;
import io.tidetable.cli.cluster.LocalNode;
import io.tidetable.client.Row;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/**
 * Five node processes and a real broker. Each test has a topic of its own, and each of its partitions a viewer. An event's
 * {@code watch_ms} and {@code ts} are its number, so a viewer's row shows a lost, doubled or reordered one.
 */
class KafkaSourceTest {
    @TempDir
    static Path folder;

    private static Broker broker;
    private static LocalCluster cluster;
    private static Tidetable client;
    private static KafkaProducer<String, String> producer;
    private static byte[] jar;

    private String topic;

    @BeforeAll
    static void start() throws Exception {
        broker = new Broker(folder.resolve("kafka"));
        cluster = LocalCluster.start(
                folder.resolve("cluster"),
                LocalCluster.Options.DEFAULTS.with("partitions", 32).with("tls", true));
        client = cluster.connect();
        jar = client.admin().job().job().jar();
        producer = broker.producer(Map.of());
    }

    @AfterAll
    static void stop() throws Exception {
        try (var _ = broker;
                var _ = cluster;
                var _ = client) {
            if (producer != null) producer.close(Duration.ZERO);
        }
    }

    @BeforeEach
    void nameTopic(TestInfo test) {
        topic = test.getTestMethod().orElseThrow().getName();
    }

    private void deploy(String... settings) {
        Map<String, String> all = new TreeMap<>(Map.of("topic", topic, "bootstrap.servers", broker.address()));
        for (int i = 0; i < settings.length; i += 2) all.put(settings[i], settings[i + 1]);
        List<JobSpec.Parameter> parameters = new ArrayList<>();
        all.forEach((name, value) -> parameters.add(new JobSpec.Parameter("kafka.events." + name, value)));
        client.admin().deploy(new JobSpec(jar, parameters));
    }

    private ProducerRecord<String, String> event(int partition, long number) {
        return new ProducerRecord<>(topic, partition, null, """
                {"viewer": "%s-%d", "video": "v", "type": "view", "watch_ms": %d, "ts": %3$d, "extra": [1]}""".formatted(topic, partition, number));
    }

    private void send(int partition, long first, long last) throws Exception {
        List<Future<?>> sends = new ArrayList<>();
        for (long number = first; number <= last; number++) sends.add(producer.send(event(partition, number)));
        for (Future<?> send : sends) send.get();
    }

    private static ConditionFactory soon() {
        return await().atMost(Duration.ofSeconds(90)).ignoreExceptionsInstanceOf(TidetableException.class);
    }

    private void awaitEvents(int partition, LongStream numbers) {
        var expected = numbers.summaryStatistics();
        soon().untilAsserted(() -> {
            Row row = client.session().get("viewers", topic + "-" + partition).row();
            assertThat(row).isNotNull();
            assertThat(List.of(row.getLong("views"), row.getLong("watch_ms"), row.getLong("last_ts")))
                    .containsExactly(expected.getCount(), expected.getSum(), expected.getMax());
        });
    }

    /** Waits until reading has started on this many topics of the test's name. */
    private void awaitStarts(int count) {
        soon().until(() -> {
            try (Snapshot snapshot = client.snapshot()) {
                return snapshot.streams().stream()
                                .filter(at -> at.stream().matches("kafka:" + topic + ":[^:]+"))
                                .count()
                        == count;
            }
        });
    }

    private static void awaitStale(boolean stale) {
        soon().until(() -> client.session().get("videos", "v").stale() == stale);
    }

    private static void awaitProblem(String text) {
        soon().untilAsserted(() ->
                assertThat(client.status().join().problems()).anyMatch(problem -> problem.contains(text)));
    }

    private List<Row> deadLetters() {
        List<Row> letters = client.withSnapshot(snapshot -> {
            List<Row> rows = new ArrayList<>();
            snapshot.scan(Catalog.DEAD_LETTERS, 1, page -> page.forEach((_, row) -> rows.add(row)));
            return rows;
        });
        return letters.stream()
                .filter(row -> row.getString("cause").contains(topic))
                .toList();
    }

    @Test
    void startsOnceAtTheLatestAndReadsLaterPartitionsWhole() throws Exception {
        broker.createTopic(topic, 2);
        send(0, 1, 10);
        deploy("start", "latest");
        awaitStarts(1);
        client.admin().deploy(new JobSpec(jar, List.of()));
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
        awaitStarts(2);
        for (int partition = 0; partition < partitions; partition++) send(partition, 11, 20);
        for (int partition = 0; partition < partitions; partition++)
            awaitEvents(partition, LongStream.rangeClosed(1, 20));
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
        client.admin().deploy(new JobSpec(jar, List.of()));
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
    }

    @Test
    void credentialsPassThroughAndStayOutOfLogs() throws Exception {
        broker.createTopic(topic, 1);
        send(0, 1, 3);
        assertThatThrownBy(() -> deploy("start", "soon")).hasMessageContaining("start is earliest");
        for (String password : List.of("not-the-" + Broker.PASSWORD, Broker.PASSWORD)) {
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
            if (password.startsWith("not")) awaitProblem("Authentication failed");
        }
        awaitEvents(0, LongStream.rangeClosed(1, 3));
        for (LocalNode node : cluster.nodes()) assertThat(node.log()).content().doesNotContain(Broker.PASSWORD);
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
                .map(letter -> new String(letter.getBytes("record"), StandardCharsets.UTF_8))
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
