package io.tidetable.kafka.source;

import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.wire.catalog.Rename;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Looks for a misnamed field in a topic's newest records, before a deploy lets the job apply that field's default for good. A
 * record may lack a field, and may have names that the job does not know. Both together are how a misnamed field looks.
 */
final class FieldSample {
    private static final int RECORDS = 1000;
    private static final int PARTITIONS = 16;
    private static final int FETCH_BYTES = 1 << 20;
    private static final int BYTES = 8 << 20;
    private static final Duration POLL = Duration.ofMillis(100);

    private FieldSample() {}

    /**
     * Why the deploy must be refused, if it must. Blocks.
     *
     * @param running the sources of the version that the deploy replaces
     * @param patience for each answer of the brokers, and for all of the records
     */
    static Optional<String> objection(SourceSettings source, List<SourceSettings> running, Duration patience) {
        for (SourceSettings other : running) {
            if (other.sourceNumber() != source.sourceNumber()) continue;
            Optional<String> unasked = source.missing().objectionAfter(other.missing());
            if (unasked.isPresent()) return unasked;
        }
        if (source.newFields(running).isEmpty() && source.newRenames(running).isEmpty()) return Optional.empty();
        try {
            return judge(source, running, newest(source, patience));
        } catch (KafkaException e) {
            return Optional.empty();
        }
    }

    static Optional<String> judge(
            SourceSettings source, List<SourceSettings> running, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
        return misnamed(source, running, records).or(() -> RenameSample.judge(source, running, records));
    }

    private static Optional<String> misnamed(
            SourceSettings source, List<SourceSettings> running, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
        Set<String> doubted = source.newFields(running);
        var census = new FieldCensus(source.format());
        var decoder = new RecordDecoder(source.format(), census);
        boolean anyEvent = false;
        // The census starts again at each unknown name that is new to it, and in the second pass none is.
        for (int pass = 0; pass < 2; pass++) {
            for (var record : records) {
                anyEvent |= decoder.add(record);
                decoder.clear();
            }
        }
        // Records of another shape altogether become dead letters, which say what to set and can be sent again.
        if (!anyEvent
                && source.format().valueFields().stream()
                        .filter(field -> !source.format().dropped().contains(field))
                        .allMatch(census.lacking()::contains)) return Optional.empty();
        List<String> missing =
                census.lacking().stream().filter(doubted::contains).toList();
        List<String> unread = census.unread();
        if (missing.isEmpty() || unread.isEmpty()) return Optional.empty();
        // A dropped field may be too rare for the sample.
        List<String> beside = new ArrayList<>(unread);
        for (Rename pair : source.newRenames(running))
            if (source.addsField(pair.successor(), running)) beside.add(source.nameOf(pair.dropped()));
        return Optional.of(
                "none of the %d newest records of topic %s has the fields %s, and the job does not know their %s. %s"
                        .formatted(
                                records.size(),
                                source.topic(),
                                FieldCensus.some(missing),
                                FieldCensus.some(unread),
                                source.missing().misnamedAdvice(missing, beside)));
    }

    private static List<ConsumerRecord<ByteBuffer, ByteBuffer>> newest(SourceSettings source, Duration patience) {
        var bytes = new PollBudget();
        var consumer = BoundedConsumer.of(source.consumerConfig(FETCH_BYTES), bytes);
        try {
            List<TopicPartition> all = consumer.partitionsFor(source.topic(), patience).stream()
                    .map(each -> new TopicPartition(each.topic(), each.partition()))
                    .toList();
            Map<TopicPartition, Long> starts = consumer.beginningOffsets(all, patience);
            Map<TopicPartition, Long> ends = new HashMap<>(consumer.endOffsets(all, patience));
            ends.entrySet().removeAll(starts.entrySet());
            List<TopicPartition> sampled =
                    ends.keySet().stream().limit(PARTITIONS).toList();
            long deadlineNanos = System.nanoTime() + patience.toNanos();
            consumer.assign(sampled);
            for (TopicPartition partition : sampled)
                consumer.seek(
                        partition,
                        Math.max(
                                starts.getOrDefault(partition, 0L),
                                ends.getOrDefault(partition, 0L) - RECORDS / sampled.size()));
            List<ConsumerRecord<ByteBuffer, ByteBuffer>> records = new ArrayList<>();
            for (long size = 0;
                    size < BYTES
                            && System.nanoTime() - deadlineNanos < 0
                            && !consumer.paused().containsAll(sampled); ) {
                bytes.renew();
                for (var record : consumer.poll(POLL)) {
                    records.add(record);
                    size += PollBudget.bytesOf(record);
                }
                consumer.pause(sampled.stream()
                        .filter(each -> consumer.position(each) >= ends.getOrDefault(each, 0L))
                        .toList());
            }
            return records;
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }
}
