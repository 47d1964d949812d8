package io.tidetable.kafka;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.JsonText;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * One producer's turn at writing an output to its topic. Each page is one transaction, which also commits the page's cursor as
 * a consumer group's offset. A new writer first fences all earlier ones, which ends their transactions, and only then reads that
 * cursor. So it goes on exactly where the topic ends, and after any failure the thing to do is to make a new writer.
 */
final class SinkWriter implements AutoCloseable {
    /** @param missedRecords how many the output dropped before they were written, in all the sink's life */
    record Progress(OutputCursor cursor, long missedRecords) {}

    private static final String EPOCH_HEADER = "tidetable-epoch";
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final String topic;
    private final TopicPartition bookmark;
    private final KafkaProducer<byte[], byte[]> producer;
    private final ConsumerGroupMetadata group;
    private Progress progress;

    SinkWriter(SinkSettings settings, Tidetable cluster) {
        topic = settings.topic();
        bookmark = new TopicPartition(topic, 0);
        String id = "tidetable-%x-%s".formatted(cluster.map().cluster(), settings.output());
        var bytes = new ByteArrayDeserializer();
        try (var consumer = new KafkaConsumer<>(settings.consumerConfig(id), bytes, bytes)) {
            // The producer would make a topic of a mistyped name, if the broker lets it.
            List<TopicPartition> partitions = consumer.partitionsFor(topic, PATIENCE).stream()
                    .map(each -> new TopicPartition(topic, each.partition()))
                    .toList();
            if (partitions.isEmpty()) throw new IllegalStateException("the brokers have no such topic");
            group = consumer.groupMetadata();
            producer = new KafkaProducer<>(settings.producerConfig(id));
            try {
                producer.initTransactions();
                OffsetAndMetadata saved = consumer.committed(Set.of(bookmark)).get(bookmark);
                var start = new SinkStart(settings, cluster);
                if (saved == null) {
                    boolean isNew = consumer.endOffsets(partitions, PATIENCE).values().stream()
                            .allMatch(end -> end == 0);
                    progress = new Progress(start.choose(isNew), 0);
                    // Saved by itself, since a first page that is aborted leaves a topic that is no longer new.
                    producer.beginTransaction();
                    commit(progress);
                } else progress = parse(saved);
                start.useUp();
            } catch (RuntimeException e) {
                producer.close(Duration.ZERO);
                throw e;
            }
        }
    }

    Progress progress() {
        return progress;
    }

    /** @param page what follows the {@link #progress}, or the empty pages after it */
    void write(OutputPage page) {
        long missed = page.missed().map(gap -> gap.records().orElse(0)).orElse(0L);
        var next = new Progress(page.next(), progress.missedRecords + missed);
        producer.beginTransaction();
        long epoch = 0;
        List<Header> headers = List.of();
        for (OutputRecord record : page.records()) {
            if (record.epoch() != epoch) {
                epoch = record.epoch();
                headers = List.of(
                        new RecordHeader(EPOCH_HEADER, Long.toString(epoch).getBytes(StandardCharsets.US_ASCII)));
            }
            byte[] value = new JsonText(256).row(record.fields()).toBytes();
            // A send that fails makes the commit fail.
            var _ = producer.send(new ProducerRecord<>(topic, null, record.keyBytes(), value, headers));
        }
        commit(next);
    }

    private void commit(Progress next) {
        var place = new OffsetAndMetadata(next.cursor.completeEpoch(), next.cursor + " " + next.missedRecords);
        producer.sendOffsetsToTransaction(Map.of(bookmark, place), group);
        producer.commitTransaction();
        progress = next;
    }

    private static Progress parse(OffsetAndMetadata committed) {
        String[] parts = committed.metadata().split(" ", 2);
        return new Progress(OutputCursor.parse(parts[0]), Long.parseLong(parts[1]));
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }
}
