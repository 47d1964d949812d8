package io.tidetable.kafka;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Predecessor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * One producer's turn at writing an output to its topic. A new writer first fences all earlier ones, which ends their
 * {@link SinkTransactions}, and only then reads the cursor that those have committed.
 * So it goes on exactly where the topic ends, and after any failure the thing to do is to make a new writer.
 */
final class SinkWriter implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final SinkSettings settings;
    private final Tidetable cluster;
    private final KafkaProducer<byte[], byte[]> producer;
    private final SinkTransactions transactions;
    private final SinkProgress start;

    SinkWriter(SinkSettings settings, Tidetable cluster) throws InterruptedException {
        this.settings = settings;
        this.cluster = cluster;
        String id = id(cluster.map().cluster());
        SinkSettings steered = settings.steered();
        ConsumerGroupMetadata group;
        // The producer would make a topic of a mistyped name, if the broker lets it.
        try (var consumer = consumer(steered, id)) {
            partitions(consumer);
            group = consumer.groupMetadata();
        }
        producer = new KafkaProducer<>(steered.producerConfig(id));
        transactions = new SinkTransactions(settings, producer, group);
        try {
            producer.initTransactions();
            // Surveyed again after the fence: a coordinator that was deposed before it would give an old cursor.
            steered = settings.steered();
            try (var consumer = consumer(steered, id)) {
                start = resume(consumer, steered);
            }
        } catch (RuntimeException | InterruptedException e) {
            producer.close(Duration.ZERO);
            throw e;
        }
    }

    private static KafkaConsumer<byte[], byte[]> consumer(SinkSettings settings, String id) {
        var bytes = new ByteArrayDeserializer();
        return new KafkaConsumer<>(settings.consumerConfig(id), bytes, bytes);
    }

    private List<TopicPartition> partitions(KafkaConsumer<?, ?> consumer) {
        List<TopicPartition> partitions = consumer.partitionsFor(settings.topic(), PATIENCE).stream()
                .map(each -> new TopicPartition(settings.topic(), each.partition()))
                .toList();
        if (partitions.isEmpty()) throw new IllegalStateException("the brokers have no such topic");
        return partitions;
    }

    private SinkProgress resume(KafkaConsumer<?, ?> consumer, SinkSettings steered) {
        var chooser = new SinkStart(settings, cluster, predecessor -> cursorOf(predecessor, steered));
        Optional<SinkProgress> own = committed(consumer, settings.topic());
        boolean topicIsNew = consumer.endOffsets(partitions(consumer), PATIENCE).values().stream()
                .allMatch(end -> end == 0);
        Optional<OutputCursor> chosen = own.isEmpty()
                ? Optional.of(chooser.choose(topicIsNew))
                : topicIsNew ? chooser.restoredSince() : Optional.empty();
        // Saved by itself, since a first page that is aborted leaves a topic that is no longer new.
        SinkProgress found = chosen.map(cursor -> transactions.save(new SinkProgress(cursor, 0, false)))
                .or(() -> own)
                .orElseThrow();
        chooser.useUp();
        return found;
    }

    /** It needs no fence. That sink has ended, and the brokers answer only once its last commit has gone one way or the other. */
    private Optional<OutputCursor> cursorOf(Predecessor predecessor, SinkSettings steered) {
        try (var consumer = consumer(steered, id(predecessor.cluster()))) {
            return committed(consumer, predecessor.topic()).map(SinkProgress::cursor);
        }
    }

    private static Optional<SinkProgress> committed(KafkaConsumer<?, ?> consumer, String topic) {
        TopicPartition bookmark = SinkSettings.bookmark(topic);
        return SinkProgress.parse(consumer.committed(Set.of(bookmark)).get(bookmark));
    }

    /** Of that cluster's consumer group and transactions. */
    private String id(long ofCluster) {
        return "tidetable-%x-%s".formatted(ofCluster, settings.output());
    }

    /** Where the topic ended when this writer was made. */
    SinkProgress start() {
        return start;
    }

    SinkTransactions transactions() {
        return transactions;
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }
}
