package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Refusal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/**
 * Five node processes and a real broker, for all tests of one class. Each test has a topic of its own, and each of its
 * partitions a viewer. An event's
 * {@code watch_ms} and {@code ts} are its number, so a viewer's row shows a lost, doubled or reordered one.
 */
abstract class KafkaFixture {
    /** By when reads must be stale: two intervals, and the time for a node to report. */
    static final Duration NOTICE = Duration.ofMillis(2500);

    @TempDir
    static Path folder;

    static Broker broker;
    static LocalCluster cluster;
    static Tidetable client;
    static KafkaProducer<String, String> producer;
    static byte[] jar;

    String topic;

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

    void deploy(String... settings) {
        Map<String, String> all = new TreeMap<>(Map.of("topic", topic, "bootstrap.servers", broker.address()));
        for (int i = 0; i < settings.length; i += 2) all.put(settings[i], settings[i + 1]);
        List<JobSpec.Parameter> parameters = new ArrayList<>();
        all.forEach((name, value) -> parameters.add(new JobSpec.Parameter("kafka.events." + name, value)));
        client.admin().deploy(new JobSpec(jar, parameters), Set.of("*"));
    }

    static void stopReading() {
        client.admin().deploy(new JobSpec(jar, List.of()), Set.of("*"));
    }

    static List<String> metrics() throws Exception {
        return Scrape.kafkaSeries(cluster);
    }

    ProducerRecord<String, String> event(int partition, long number) {
        return new ProducerRecord<>(
                topic,
                partition,
                null,
                "{\"viewer\": \"" + topic + "-" + partition + "\", \"video\": \"v\", \"type\": \"view\", \"watch_ms\": "
                        + number + ", \"ts\": " + number + ", \"extra\": [1]}");
    }

    void send(int partition, long first, long last) throws Exception {
        List<Future<?>> sends = new ArrayList<>();
        for (long number = first; number <= last; number++) sends.add(producer.send(event(partition, number)));
        for (Future<?> send : sends) send.get();
    }

    /** The client repeats a call by itself until its deadline. One call may outlast that on a busy machine, but no second. */
    static ConditionFactory soon() {
        var excused = new AtomicBoolean();
        return await().atMost(Duration.ofSeconds(90))
                .ignoreExceptionsMatching(failure -> isPassing(failure) && !excused.getAndSet(true));
    }

    private static boolean isPassing(Throwable failure) {
        return failure instanceof OutcomeUnknownException
                || (failure instanceof RefusedException refused && refused.reason() == Refusal.UNAVAILABLE);
    }

    void awaitEvents(int partition, LongStream numbers) {
        var expected = numbers.summaryStatistics();
        soon().untilAsserted(() -> {
            Row row = client.session().get("viewers", topic + "-" + partition).row();
            assertThat(row).isNotNull();
            assertThat(List.of(row.getLong("views"), row.getLong("watch_ms"), row.getLong("last_ts")))
                    .containsExactly(expected.getCount(), expected.getSum(), expected.getMax());
        });
    }

    /** Waits until reading has started on this many topics of the test's name. */
    void awaitStarts(int count) {
        soon().until(() -> {
            try (Snapshot snapshot = client.snapshot()) {
                return snapshot.streams().stream()
                                .filter(at -> at.stream().matches("kafka:" + topic + ":[^:]+"))
                                .count()
                        == count;
            }
        });
    }

    static void awaitStale(boolean stale) {
        soon().until(() -> client.session().get("videos", "v").stale() == stale);
    }

    static void awaitProblem(String text) {
        soon().untilAsserted(() ->
                assertThat(client.status().join().problems()).anyMatch(problem -> problem.contains(text)));
    }

    List<Row> deadLetters() {
        List<Row> letters = client.withSnapshot(snapshot -> {
            List<Row> rows = new ArrayList<>();
            snapshot.scan(Catalog.DEAD_LETTERS, 1, page -> page.forEach((_, row) -> rows.add(row)));
            return rows;
        });
        return letters.stream()
                .filter(row -> row.getString("cause").contains(topic))
                .toList();
    }
}
