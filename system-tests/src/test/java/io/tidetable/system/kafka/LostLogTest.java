package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.apache.commons.io.file.PathUtils;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;

/** A source whose broker loses records or goes back to a snapshot. */
class LostLogTest extends KafkaFixture {
    /** The first loss meets a consumer that is reading, and the second one that starts from what is committed. */
    @Test
    void recordsThatTakeTheOffsetsOfLostOnesAreReadAndTheLossIsReported() throws Exception {
        broker.createTopic(topic, 1);
        send(0, 1, 5);
        long keptBytes = Files.size(broker.firstSegment(topic, 0));
        send(0, 6, 15);
        deploy();
        awaitEvents(0, LongStream.rangeClosed(1, 15));

        crashBroker(keptBytes);
        send(0, 16, 40);
        awaitEvents(0, LongStream.rangeClosed(1, 40));

        stopReading();
        crashBroker(keptBytes);
        send(0, 41, 80);
        deploy();
        awaitEvents(0, LongStream.rangeClosed(1, 80));
        awaitStale(false);
        assertThat(deadLetters())
                .map(letter -> letter.getString("cause").replaceFirst(" of topic .* were lost by Kafka.*", ""))
                .containsExactlyInAnyOrder("offsets 5 to 14", "offsets 5 to 29");
    }

    /** A reader that no longer sees aborted records finds none of the last that it read, as after a compaction or some restores. */
    @Test
    void aLogThatHasNoneOfTheLastRecordsWaitsForTheOperator() throws Exception {
        broker.createTopic(topic, 1);
        try (var aborting = broker.producer(Map.of("transactional.id", topic))) {
            aborting.initTransactions();
            aborting.beginTransaction();
            aborting.send(event(0, 1)).get();
            aborting.abortTransaction();
        }
        deploy("isolation.level", "read_uncommitted");
        awaitEvents(0, LongStream.of(1));
        stopReading();
        client.session().sync();
        send(0, 2, 3);

        deploy();
        awaitProblem("kafka.events.unverified=read");
        awaitStale(true);
        awaitEvents(0, LongStream.of(1));

        deploy("unverified", "read");
        awaitEvents(0, LongStream.rangeClosed(1, 3));
    }

    /** The record that compaction leaves is not among the last eight. */
    @Test
    void aCompactedTopicGoesOnByItself() throws Exception {
        createCompactedTopic();
        sendKeyed("cold", 1);
        sendHotKeys(2);
        deploy();
        awaitEvents(0, LongStream.rangeClosed(1, 11));
        stopReading();
        client.session().sync();
        sendHotKeys(12);
        compactBefore(11, 22);

        deploy();
        awaitEvents(0, LongStream.rangeClosed(1, 22));
    }

    /** Both logs have the same leader epochs, and the same keys come again. The record that would be skipped has an old timestamp. */
    @Test
    void aCompactedTopicThatWasRestoredAndHasCaughtUpUnseenWaitsForTheOperator() throws Exception {
        createCompactedTopic();
        Path snapshot = folder.resolve("compacted");
        whileBrokerIsDown(() -> PathUtils.copyDirectory(broker.data(), snapshot));
        long oldMillis = System.currentTimeMillis();
        sendKeyed("cold", 1);
        sendHotKeys(2);
        deploy();
        awaitEvents(0, LongStream.rangeClosed(1, 11));
        stopReading();

        whileBrokerIsDown(() -> {
            PathUtils.deleteDirectory(broker.data());
            return Files.move(snapshot, broker.data());
        });
        producer.send(new ProducerRecord<>(
                        topic, 0, oldMillis, "cold", event(0, 12).value()))
                .get();
        sendHotKeys(13);
        sendHotKeys(23);
        compactBefore(11, 33);

        deploy();
        awaitProblem("kafka.events.unverified=read");
        awaitEvents(0, LongStream.rangeClosed(1, 11));
    }

    private void createCompactedTopic() throws Exception {
        broker.admin()
                .createTopics(List.of(new NewTopic(topic, 1, (short) 1)
                        .configs(Map.of(
                                "cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"))))
                .all()
                .get();
    }

    private void sendHotKeys(long firstNumber) throws Exception {
        for (int key = 0; key < 10; key++) sendKeyed("hot" + key, firstNumber + key);
    }

    private void sendKeyed(String key, long number) throws Exception {
        producer.send(new ProducerRecord<>(topic, 0, key, event(0, number).value()))
                .get();
    }

    /** Sends the event of that number, and waits until only the first record is left before that offset. */
    private void compactBefore(long offset, long number) throws Exception {
        Thread.sleep(10); // The next record begins a segment, so that the earlier ones can be compacted.
        sendKeyed("new", number);
        var partition = new TopicPartition(topic, 0);
        var bytes = new ByteArrayDeserializer();
        try (var consumer =
                new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", broker.address()), bytes, bytes)) {
            consumer.assign(List.of(partition));
            soon().until(() -> {
                consumer.seek(partition, 1);
                var records = consumer.poll(Duration.ofSeconds(1)).records(partition);
                return !records.isEmpty() && records.getFirst().offset() == offset;
            });
        }
    }

    private void crashBroker(long keptBytes) throws Exception {
        whileBrokerIsDown(() -> {
            try (var segment = FileChannel.open(broker.firstSegment(topic, 0), StandardOpenOption.WRITE)) {
                return segment.truncate(keptBytes);
            }
        });
    }

    private static void whileBrokerIsDown(Callable<?> change) throws Exception {
        producer.close();
        broker.kill();
        change.call();
        broker.start();
        producer = broker.producer(Map.of());
    }

    /** Earlier releases stored Kafka's offsets alone. */
    @Test
    void aLossThatNoLeaderEpochLocatesWaitsForAStartThoughTheLogGrowsBack() throws Exception {
        broker.createTopic(topic, 1);
        send(0, 1, 5);
        String id = broker.topicId(topic);
        var nothing = new EventBatch(client.source("events"));
        client.send("kafka:" + topic + ":" + id + ":0", 0, 15, nothing).get();
        client.send("kafka:" + topic + ":" + id, 0, 1, nothing).get();
        deploy();
        awaitProblem("start=WHERE@" + id + ".2");

        stopReading();
        send(0, 6, 30);
        deploy();
        awaitProblem("stands at 0:15");
        awaitStale(true);
        deploy("start", "0:5@" + id + ".2");
        awaitEvents(0, LongStream.rangeClosed(6, 30));
    }

    /** Each start of the broker raises the leader epoch, so the restored log has an older one than was read. */
    @Test
    void aBrokerThatIsRestoredFromASnapshotWaitsForAStart() throws Exception {
        broker.createTopic(topic, 1);
        send(0, 1, 5);
        Path snapshot = folder.resolve("snapshot");
        whileBrokerIsDown(() -> PathUtils.copyDirectory(broker.data(), snapshot));
        send(0, 6, 10);
        whileBrokerIsDown(() -> null);
        send(0, 11, 15);
        deploy();
        awaitEvents(0, LongStream.rangeClosed(1, 15));

        whileBrokerIsDown(() -> {
            PathUtils.deleteDirectory(broker.data());
            return Files.move(snapshot, broker.data());
        });
        send(0, 16, 40);
        String reading = broker.topicId(topic) + ".2";
        awaitProblem("start=WHERE@" + reading);
        awaitStale(true);
        deploy("start", "0:5@" + reading);
        awaitEvents(0, LongStream.rangeClosed(1, 40));
    }

    /** The broker starts once after the snapshot and once after the restore, so both logs have the same leader epochs. */
    @Test
    void aRestoredLogThatHasCaughtUpUnseenWaitsForAStart() throws Exception {
        broker.createTopic(topic, 1);
        send(0, 1, 5);
        deploy();
        awaitEvents(0, LongStream.rangeClosed(1, 5));
        Path snapshot = folder.resolve("unseen");
        whileBrokerIsDown(() -> {
            // The nodes without a partition count too, since a new one might have fallen to them.
            soon().untilAsserted(() -> assertThat(metrics())
                    .filteredOn(line -> line.startsWith("tidetable_kafka_backlog_seconds"))
                    .hasSizeGreaterThan(1)
                    .noneMatch(line -> line.endsWith(" 0.0")));
            stopReading();
            return PathUtils.copyDirectory(broker.data(), snapshot);
        });
        send(0, 6, 10);
        deploy();
        awaitEvents(0, LongStream.rangeClosed(1, 10));
        String id = broker.topicId(topic);

        stopReading();

        whileBrokerIsDown(() -> {
            PathUtils.deleteDirectory(broker.data());
            return Files.move(snapshot, broker.data());
        });
        send(0, 11, 30);
        deploy();
        awaitProblem("start=WHERE@" + id + ".2");
        deploy("start", "0:5@" + id + ".2");
        awaitEvents(0, LongStream.rangeClosed(1, 30));
    }
}
