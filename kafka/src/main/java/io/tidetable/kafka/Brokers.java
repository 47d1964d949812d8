package io.tidetable.kafka;

import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;

/** What a source asks Kafka, apart from records. The calls block. */
final class Brokers implements AutoCloseable {
    private static final int TIMEOUT_MILLIS = 3000;

    private final SourceSettings settings;
    private final Admin admin;

    Brokers(SourceSettings settings) {
        this.settings = settings;
        this.admin = Admin.create(settings.kafkaConfig());
    }

    Topic describe() throws ExecutionException, InterruptedException {
        var options = new DescribeTopicsOptions().timeoutMs(TIMEOUT_MILLIS);
        var topics = admin.describeTopics(List.of(settings.topic()), options)
                .allTopicNames()
                .get();
        TopicDescription topic = topics.values().iterator().next();
        return new Topic(
                topic.name(), topic.topicId().toString(), topic.partitions().size());
    }

    /** Leaves out a partition that has no such offset. */
    Map<TopicPartition, Long> offsets(Collection<TopicPartition> partitions, OffsetSpec which)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
        for (TopicPartition partition : partitions) asked.put(partition, which);
        var options = new ListOffsetsOptions(settings.isolation()).timeoutMs(TIMEOUT_MILLIS);
        Map<TopicPartition, Long> offsets = new HashMap<>();
        admin.listOffsets(asked, options).all().get().forEach((partition, found) -> {
            if (found.offset() >= 0) offsets.put(partition, found.offset());
        });
        return offsets;
    }

    Map<TopicPartition, Long> startOffsets(Topic topic) throws ExecutionException, InterruptedException {
        boolean fromEnd = settings.start() instanceof Start.Latest || settings.start() instanceof Start.Time;
        Map<TopicPartition, Long> offsets = offsets(topic.all(), fromEnd ? OffsetSpec.latest() : OffsetSpec.earliest());
        if (settings.start() instanceof Start.Time(Instant time)) {
            offsets.putAll(offsets(topic.all(), OffsetSpec.forTimestamp(Math.max(0, time.toEpochMilli()))));
        } else if (settings.start() instanceof Start.Offsets(var named)) {
            named.forEach((partition, offset) -> {
                if (partition >= topic.partitions()) {
                    throw new IllegalArgumentException(
                            "start names partition " + partition + ", which the topic lacks");
                }
                offsets.put(new TopicPartition(topic.name(), partition), offset);
            });
        }
        return offsets;
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
