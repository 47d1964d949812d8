package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Row;
import io.tidetable.system.support.Run;
import io.tidetable.wire.JobSpec;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A Kafka source that is rewound, or moved to a mirror. */
class KafkaRewindTest extends KafkaFixture {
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
    void latestIsFixedWhenTheCommandReturnsAlsoInAPausedJob() throws Exception {
        broker.createTopic(topic, 1);
        send(0, 100, 100);
        deploy("start", "latest");
        send(0, 1, 3);
        awaitEvents(0, LongStream.rangeClosed(1, 3));

        client.admin().setPaused(true);
        try {
            send(0, 100, 100);
            Run.on(cluster, "rewind", "events", "--to", "latest").json();
            send(0, 4, 6);
        } finally {
            client.admin().setPaused(false);
        }
        awaitEvents(0, LongStream.rangeClosed(1, 6));
    }

    @Test
    void aStartAtATimeLeavesOutOlderRecordsBehindAnOpenTransaction() throws Exception {
        broker.createTopic(topic, 1);
        try (var open = broker.producer(Map.of("transactional.id", topic, "transaction.timeout.ms", 600_000))) {
            open.initTransactions();
            open.beginTransaction();
            open.send(event(0, 100)).get();
            send(0, 101, 105);
            Instant start = Instant.now().plusMillis(2);
            soon().until(() -> Instant.now().isAfter(start));
            send(0, 1, 3);
            deploy("start", start.toString());
            awaitStarts(1);
            awaitStale(false);
            open.commitTransaction();
        }
        awaitEvents(0, LongStream.rangeClosed(1, 3));
    }

    @Test
    void aDeletedOffsetIsRefusedUnlessItsStartHasBeenUsed() throws Exception {
        broker.createTopic(topic, 1);
        send(0, 0, 9);
        deploy("start", "0:2");
        awaitEvents(0, LongStream.rangeClosed(2, 9));
        broker.admin()
                .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(5)))
                .all()
                .get();
        assertThat(Run.on(cluster, "rewind", "events", "--to", "0:3").error()).contains("now begins at 5");
        deploy("start", "0:2", "client.id", "another");
        send(0, 10, 10);
        awaitEvents(0, LongStream.rangeClosed(2, 10));
    }

    private long views(int partition) {
        Row row = client.session().get("viewers", topic + "-" + partition).row();
        return row == null ? 0 : row.getLong("views");
    }
}
