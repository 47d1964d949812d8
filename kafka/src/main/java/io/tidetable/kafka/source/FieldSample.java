package io.tidetable.kafka.source;

import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.common.Start;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.NameRule;
import io.tidetable.kafka.record.RecordDecoder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Tries the {@link NameRule} on a topic's newest records, and on those where reading starts, so that a deploy is refused instead of making dead letters of such records. */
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
        if (source.newFields(running).isEmpty()) return Optional.empty();
        try {
            return judge(source, running, sample(source, new Start.Latest(), patience));
        } catch (KafkaException e) {
            return Optional.empty();
        }
    }

    /** The same for a source whose start is open. A letter from its history could be resent only after the records that overrule it. */
    static Optional<String> objectionToHistory(SourceSettings source, Duration patience) {
        if (source.start() instanceof Start.Latest
                || source.newFields(List.of()).isEmpty()) return Optional.empty();
        try {
            return judgeHistory(source, sample(source, source.start(), patience));
        } catch (KafkaException e) {
            return Optional.empty();
        }
    }

    static Optional<String> judgeHistory(SourceSettings source, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
        var rule = new NameRule(source);
        var decoder = new RecordDecoder(source.format(), new FieldCensus(source.format()));
        BitSet misnamed = new BitSet();
        Set<String> unknown = new HashSet<>();
        for (var record : records) {
            decoder.add(record, (_, shape) -> {
                if (rule.isForeign(shape) || rule.misnamed(shape).isEmpty()) return;
                misnamed.or(rule.misnamed(shape));
                unknown.addAll(rule.unknown(shape));
            });
            decoder.clear();
        }
        return refusal(records.size() + " first records to be read", source, misnamed, unknown);
    }

    /**
     * Records from before a field first came in their partition do not count, since their producers have moved on.
     *
     * @param records each partition's in the order of their offsets
     */
    static Optional<String> judge(
            SourceSettings source, List<SourceSettings> running, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
        Set<String> doubted = source.newFields(running);
        var rule = new NameRule(source);
        var decoder = new RecordDecoder(source.format(), new FieldCensus(source.format()));
        Map<Integer, BitSet> notYetByPartition = new HashMap<>();
        BitSet lackedEarly = new BitSet();
        BitSet misnamed = new BitSet();
        Set<String> unknown = new HashSet<>();
        for (var record : records) {
            decoder.add(record, (_, shape) -> {
                BitSet notYet = notYetByPartition.computeIfAbsent(
                        record.partition(), _ -> (BitSet) shape.lacking().clone());
                notYet.and(shape.lacking());
                // A topic may hold stray records of another form altogether.
                if (rule.isForeign(shape)) return;
                for (int field : rule.misnamed(shape).stream().toArray()) {
                    if (!doubted.contains(source.nameOf(field))) continue;
                    (notYet.get(field) ? lackedEarly : misnamed).set(field);
                    unknown.addAll(rule.unknown(shape));
                }
            });
            decoder.clear();
        }
        notYetByPartition.values().forEach(lackedEarly::and);
        misnamed.or(lackedEarly);
        return refusal(records.size() + " newest records", source, misnamed, unknown);
    }

    private static Optional<String> refusal(
            String sample, SourceSettings source, BitSet misnamed, Set<String> unknown) {
        if (misnamed.isEmpty()) return Optional.empty();
        return Optional.of("of the %s of topic %s, some would become dead letters. Such a record %s"
                .formatted(sample, source.topic(), new NameRule(source).problem(misnamed, unknown)));
    }

    /** The first records after that start or, for the latest, the last ones before it. */
    private static List<ConsumerRecord<ByteBuffer, ByteBuffer>> sample(
            SourceSettings source, Start from, Duration patience) {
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
            int share = RECORDS / Math.max(1, sampled.size());
            for (TopicPartition partition : sampled) {
                long end = ends.getOrDefault(partition, 0L);
                long wanted = switch (from) {
                    case Start.Earliest _ -> 0;
                    case Start.Latest _ -> end - share;
                    case Start.Offsets offsets -> offsets.byPartition().getOrDefault(partition.partition(), 0L);
                    case Start.Time time -> {
                        var found = consumer.offsetsForTimes(
                                        Map.of(
                                                partition,
                                                Math.max(0, time.time().toEpochMilli())),
                                        patience)
                                .get(partition);
                        yield found == null ? end : found.offset();
                    }
                };
                long first = Math.max(starts.getOrDefault(partition, 0L), Math.min(wanted, end));
                consumer.seek(partition, first);
                ends.put(partition, Math.min(end, first + share));
            }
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
