package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;

/** The source names only the second of two brokers, which leads its partitions. */
class TwoBrokersTest extends KafkaFixture {
    @Test
    void readingGoesOnWhenTheOnlyNamedBrokerDies() throws Exception {
        try (var second = broker.addSecond(folder.resolve("dying"), broker.controllerAddress())) {
            readFrom(second);

            second.kill();

            sendToTheFirst();
            awaitEvents(0, LongStream.rangeClosed(1, 20));
            awaitStale(false);
        }
    }

    /** Kafka deposes it, and it goes on saying that it leads, and that there are no new records. */
    @Test
    void readingGoesOnWhenItsLeaderIsCutOffFromKafkasController() throws Exception {
        var link = new HungFront(broker.controllerAddress());
        link.recover();
        try (link;
                var second = broker.addSecond(folder.resolve("deposed"), link.address())) {
            readFrom(second);

            link.close();

            sendToTheFirst();
            requireStaleUntilRead(20);
            awaitEvents(0, LongStream.rangeClosed(1, 20));
            awaitStale(false);
            assertThat(deadLetters()).isEmpty();
        }
    }

    /** P6, from the moment at which Kafka has acknowledged that many records. */
    private void requireStaleUntilRead(long views) {
        soon().pollDelay(NOTICE).pollInterval(Duration.ofMillis(20)).until(() -> {
            var read = client.session().get("viewers", topic + "-0");
            boolean whole = Objects.requireNonNull(read.row()).getLong("views") == views;
            assertThat(whole || read.stale())
                    .as("a read that lacks records is marked stale")
                    .isTrue();
            return whole;
        });
    }

    private void readFrom(Broker second) throws Exception {
        soon().until(() -> second.admin().describeCluster().nodes().get().stream()
                .anyMatch(node -> second.address().endsWith(":" + node.port())));
        second.admin()
                .createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(2, 1)))))
                .all()
                .get();
        renewProducer();
        send(0, 1, 10);
        deploy("bootstrap.servers", second.address());
        awaitEvents(0, LongStream.rangeClosed(1, 10));
    }

    /** With a new producer, since one that knows the second broker would stay with it. */
    private void sendToTheFirst() throws Exception {
        soon().until(() -> {
            try (var fresh = broker.producer(Map.of())) {
                return fresh.partitionsFor(topic).getFirst().leader().id() == 1;
            }
        });
        renewProducer();
        send(0, 11, 20);
    }

    private static void renewProducer() {
        producer.close(Duration.ZERO);
        producer = broker.producer(Map.of());
    }
}
