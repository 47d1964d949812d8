package io.tidetable.kafka;

import io.tidetable.client.OutputPage;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Outputs;
import java.time.Duration;
import java.util.List;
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
    private SinkProgress progress;

    SinkWriter(SinkSettings settings, Tidetable cluster) throws InterruptedException {
        this.settings = settings;
        this.cluster = cluster;
        String id = "tidetable-%x-%s".formatted(cluster.map().cluster(), settings.output());
        SinkSettings steered = settings.steered();
        ConsumerGroupMetadata group;
        // The producer would make a topic of a mistyped name, if the broker lets it.
        try (var consumer = consumer(steered, id)) {
            partitions(consumer);
            group = consumer.groupMetadata();
        }
        producer = new KafkaProducer<>(steered.producerConfig(id));
        transactions = new SinkTransactions(settings, producer, group, this::keptMillis);
        try {
            producer.initTransactions();
            // Surveyed again after the fence: a coordinator that was deposed before it would give an old cursor.
            try (var consumer = consumer(settings.steered(), id)) {
                progress = resume(consumer);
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

    private SinkProgress resume(KafkaConsumer<?, ?> consumer) {
        var start = new SinkStart(settings, cluster);
        TopicPartition bookmark = settings.bookmark();
        SinkProgress found = SinkProgress.parse(
                        consumer.committed(Set.of(bookmark)).get(bookmark))
                .orElseGet(() -> {
                    boolean isNew = consumer.endOffsets(partitions(consumer), PATIENCE).values().stream()
                            .allMatch(end -> end == 0);
                    // Saved by itself, since a first page that is aborted leaves a topic that is no longer new.
                    return transactions.save(new SinkProgress(start.choose(isNew), 0, false));
                });
        start.useUp();
        return found;
    }

    SinkProgress progress() {
        return progress;
    }

    /** @param page what follows the {@link #progress}, or the empty pages after it */
    void write(OutputPage page) {
        progress = transactions.write(progress, page);
    }

    private long keptMillis() {
        return cluster.map().catalog().tables().stream()
                .filter(table -> table.name().equals(Outputs.PREFIX + settings.output()))
                .findFirst()
                .orElseThrow()
                .expiryMillis();
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }
}
