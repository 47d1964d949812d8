package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Futures;
import io.tidetable.client.Update;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@link VisitsJob} with a Kafka source in event time, and a Kafka sink. */
class VisitsTest extends KafkaFixture {
    private static final String SINK = "kafka.output-flags.";

    @AfterEach
    void bringBackTidewater() {
        replaceJob(new JobSpec(jar, List.of()), runsVisits());
    }

    @Test
    void eventTimeWaitsForRecordsBehindAnOpenTransaction() throws Exception {
        broker.createTopic("visits", 2);
        try (var slow = broker.producer(Map.of("transactional.id", "visits", "transaction.timeout.ms", 300_000))) {
            slow.initTransactions();
            slow.beginTransaction();
            slow.send(visit("visits", 0, "ann", 1000)).get();
            producer.send(visit("visits", 1, "bob", 9000)).get();
            deployVisits("kafka.visits.topic", "visits", "kafka.visits.bootstrap.servers", broker.address());
            Futures.await(client.refresh());
            soon().until(() -> client.session().get("users:held:count", "bob").row() != null);
            awaitProblem("event time waits for the backlog of [kafka:visits:" + broker.topicId("visits") + ":0]");
            // Longer than the clock waits for partitions that were not known at first.
            long bobRead = client.session().sync();
            soon().until(() -> client.session().sync() > bobRead + 8);
            slow.commitTransaction();
        }
        awaitVisits("ann", 1);
    }

    /** Partitions 0 and 5 have one reader, which must go on reading the first while the second is refused. */
    @Test
    void aPartitionThatRunsAheadWaitsInKafka() throws Exception {
        int users = 16;
        int visitsEach = 6000; // Over 1.2 MB, which is more than may wait for a key.
        String longName = "u".repeat(200);
        broker.createTopic("replay", 100);
        try (var slow = broker.producer(Map.of("transactional.id", "replay", "transaction.timeout.ms", 300_000))) {
            slow.initTransactions();
            slow.beginTransaction();
            slow.send(visit("replay", 0, "eve", 10_000)).get();
            for (int i = 0; i < users * visitsEach; i++) {
                var _ = producer.send(visit("replay", 5, longName + i % users, 100_000 + i));
            }
            producer.send(visit("replay", 5, "last", 900_000)).get();
            deployVisits(
                    "kafka.visits.topic", "replay",
                    "kafka.visits.bootstrap.servers", broker.address(),
                    "kafka.visits.readers", "1");
            Futures.await(client.refresh());
            awaitProblem("before more is taken of [kafka:replay:" + broker.topicId("replay") + ":5]");
            long refusedBy = client.session().sync();
            soon().until(() -> client.session().sync() > refusedBy + 8);
            assertThat(client.session().get("users", "eve").stale()).isTrue();
            slow.commitTransaction();
        }
        awaitVisits("eve", 1);
        for (int user = 0; user < users; user++) awaitVisits(longName + user, visitsEach);
        client.session().update(Update.of("visits_time", "now").delete());
    }

    @Test
    void aRecordThatEventTimeHasPassedIsADeadLetterWhichMakesTheStatusUnhealthy() throws Exception {
        broker.createTopic("late", 2);
        producer.send(visit("late", 1, "fay", 2_000_000)).get();
        producer.send(visit("late", 1, "gus", 3_000_000)).get();
        deployVisits("kafka.visits.topic", "late", "kafka.visits.bootstrap.servers", broker.address());
        Futures.await(client.refresh());
        awaitVisits("fay", 1);

        producer.send(visit("late", 0, "hal", 1_000_000)).get();
        awaitProblem("event time had gone on without [kafka:late:" + broker.topicId("late") + ":0]");
        assertThat(client.status().join().healthy()).isFalse();

        assertThat(Run.on(cluster, "dead-letters", "resend").exitCode()).isZero();
        soon().until(() -> !client.status().join().problems().toString().contains("had gone on without"));
        client.session().update(Update.of("visits_time", "now").delete());
    }

    private static void awaitVisits(String user, long visits) {
        soon().until(
                        () -> client.session().get("users", user).row(),
                        row -> row != null && row.getLong("visits") == visits);
    }

    /** A restored cluster has another id, and so finds no cursor either. */
    @Test
    void aSinkWithoutItsCursorWaitsForAStartWhichIsGoodOnce() throws Exception {
        broker.createTopic("flags", 1);
        deploySink();
        flag("cleo");
        assertThat(consumeThrough("cleo")).containsExactly("cleo");

        loseCursor();
        long after = client.session().sync() + 1;
        flag("dan");
        deploySink();
        String id = "@%x.".formatted(client.map().cluster());
        awaitProblem(SINK + "start=WHERE" + id + 0);
        deploySink(SINK + "start", after + id + 0);
        assertThat(consumeThrough("dan")).containsExactly("cleo", "dan");

        loseCursor();
        deploySink(SINK + "start", after + id + 0);
        awaitProblem(SINK + "start=WHERE" + id + 1);
    }

    private static void loseCursor() throws Exception {
        deployVisits();
        soon().until(() -> metrics().stream().noneMatch(line -> line.startsWith("tidetable_kafka_sink")));
        String group = "tidetable-%x-flags".formatted(client.map().cluster());
        // The cursor of the last transaction reaches the group a moment after its records reach the topic.
        broker.admin()
                .listConsumerGroupOffsets(group, new ListConsumerGroupOffsetsOptions().requireStable(true))
                .all()
                .get();
        broker.admin().deleteConsumerGroups(List.of(group)).all().get();
    }

    private static void flag(String user) {
        Futures.await(client.refresh());
        client.session().update(Update.of("users", user).set("flagged", true));
    }

    private static List<String> consumeThrough(String key) {
        Map<String, Object> config = Map.of(
                "bootstrap.servers",
                broker.address(),
                "isolation.level",
                "read_committed",
                "enable.metrics.push",
                false);
        List<String> keys = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition("flags", 0)));
            consumer.seekToBeginning(consumer.assignment());
            soon().pollInSameThread().until(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> keys.add(record.key()));
                return keys.contains(key);
            });
        }
        return keys;
    }

    private static ProducerRecord<String, String> visit(String topic, int partition, String user, long at) {
        return new ProducerRecord<>(topic, partition, null, "{\"user\": \"%s\", \"at\": %d}".formatted(user, at));
    }

    private static void deploySink(String... more) throws IOException {
        List<String> all =
                new ArrayList<>(List.of(SINK + "topic", "flags", SINK + "bootstrap.servers", broker.address()));
        all.addAll(List.of(more));
        deployVisits(all.toArray(String[]::new));
    }

    private static void deployVisits(String... namesAndValues) throws IOException {
        List<JobSpec.Parameter> parameters = new ArrayList<>();
        for (int i = 0; i < namesAndValues.length; i += 2)
            parameters.add(new JobSpec.Parameter(namesAndValues[i], namesAndValues[i + 1]));
        byte[] visits = Files.readAllBytes(LedgerJob.writeJar(VisitsJob.class, folder.resolve("visits.jar")));
        replaceJob(new JobSpec(visits, parameters), !runsVisits());
        client.session().sync();
    }

    /** @param other whether it is another job than the running one, all of whose duties it then drops */
    private static void replaceJob(JobSpec job, boolean other) {
        List<Duty> all = new ArrayList<>(client.map().catalog().duties());
        if (job.parameters().isEmpty()) all.add(new Duty(Duty.Kind.SINK, "flags"));
        client.admin().deploy(Deployment.of(job).withoutParameters(Set.of("*")).dropping(other ? all : List.of()));
    }

    private static boolean runsVisits() {
        Futures.await(client.refresh());
        return client.map().catalog().duties().contains(new Duty(Duty.Kind.WRITERS, "users"));
    }
}
