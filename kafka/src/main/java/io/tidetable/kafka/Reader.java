package io.tidetable.kafka;

import io.tidetable.client.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread and one consumer, which carry some partitions from Kafka to the cluster until interrupted. */
final class Reader implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(Reader.class);
    private static final Duration POLL = Duration.ofMillis(25);
    private static final Duration RETRY = Duration.ofSeconds(1);
    private static final Duration RETRY_MISSING = Duration.ofSeconds(5);

    /** The wait after catching up, so that fetches and batches are not made for a handful of records each. */
    private static final Duration LINGER = Duration.ofMillis(20);

    private final SourceSettings settings;
    private final Map<TopicPartition, PartitionStream> streams = new LinkedHashMap<>();
    private final EventBatch batch;
    private final Topic topic;
    private volatile boolean stopped;
    private volatile @Nullable String problem;

    Reader(SourceSettings settings, Topic topic, List<PartitionStream> streams) {
        this.settings = settings;
        this.topic = topic;
        this.batch = new EventBatch(settings.schema());
        for (PartitionStream stream : streams) this.streams.put(stream.partition, stream);
    }

    /** Libraries may swallow the interrupt that follows this. */
    void stop() {
        stopped = true;
    }

    /** Any thread. */
    @Nullable
    String problem() {
        return problem;
    }

    @Override
    public void run() {
        try {
            while (!stopped) {
                try {
                    consume();
                } catch (RuntimeException | OutOfMemoryError e) {
                    if (stopped) return;
                    String why = settings.explain(e);
                    if (!why.equals(problem)) LOG.warn("{} cannot read: {}", settings, why);
                    problem = why;
                    Thread.sleep(RETRY);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void consume() throws InterruptedException {
        var watch = new TopicWatch(topic);
        var consumer = watch.openConsumer(settings.kafkaConfig());
        try {
            consumer.assign(streams.keySet());
            // Polling needs a position for each, though none is fetched until the cluster has given the real one.
            for (TopicPartition partition : streams.keySet()) consumer.seek(partition, 0);
            while (!stopped) {
                if (readOnce(consumer, watch)) Thread.sleep(LINGER);
            }
        } finally {
            batch.clear();
            streams.values().forEach(stream -> stream.rewindAfter(Duration.ZERO));
            var _ = Thread.interrupted();
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    /** Whether it read records, and with them caught up everywhere. */
    private boolean readOnce(KafkaConsumer<ByteBuffer, ByteBuffer> consumer, TopicWatch watch) {
        List<PartitionStream> ready = new ArrayList<>();
        for (PartitionStream stream : streams.values()) {
            if (stream.prepare(offset -> consumer.seek(stream.partition, offset))) {
                consumer.resume(List.of(stream.partition));
                ready.add(stream);
            } else consumer.pause(List.of(stream.partition));
        }
        ConsumerRecords<ByteBuffer, ByteBuffer> records;
        try {
            records = consumer.poll(POLL);
        } catch (OffsetOutOfRangeException e) {
            watch.requireSameTopic();
            e.offsetOutOfRangePartitions()
                    .forEach((partition, offset) -> onMissing(consumer, stream(partition), offset));
            return false;
        }
        if (!records.nextOffsets().isEmpty()) watch.requireSameTopic();
        records.nextOffsets()
                .forEach((partition, next) -> stream(partition).send(records.records(partition), next.offset(), batch));

        boolean allCaughtUp = true;
        for (PartitionStream stream : ready) {
            boolean caughtUp = consumer.currentLag(stream.partition).orElse(-1) == 0;
            if (caughtUp) stream.onCaughtUp();
            if (caughtUp || !records.isEmpty()) problem = null;
            allCaughtUp &= caughtUp;
        }
        return allCaughtUp && !records.isEmpty();
    }

    private void onMissing(KafkaConsumer<?, ?> consumer, PartitionStream stream, long offset) {
        long earliest = Objects.requireNonNull(
                consumer.beginningOffsets(List.of(stream.partition)).get(stream.partition));
        String where = " of topic " + stream.partition.topic() + ", partition " + stream.partition.partition();
        String expired = "offsets " + offset + " to " + (earliest - 1) + where + " expired before they were read";
        if (offset >= earliest) {
            stream.stop("offset " + offset + where + " is next, but the partition ends before it", RETRY_MISSING);
        } else if (settings.skipExpired()) {
            LOG.warn("{}: {}, and are skipped", settings, expired);
            stream.send(List.of(), earliest, batch);
            consumer.seek(stream.partition, earliest);
        } else {
            String cure = "; to go on without them, deploy with kafka."
                    + settings.source().name() + ".expired=skip";
            stream.stop(expired + cure, RETRY_MISSING);
        }
    }

    private PartitionStream stream(TopicPartition partition) {
        return Objects.requireNonNull(streams.get(partition));
    }
}
