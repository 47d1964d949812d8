package io.tidetable.kafka;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One Kafka partition as one stream, whose offsets are Kafka's. Whatever goes wrong, the cure is the same: ask the
 * cluster where the stream stands, and read on from there. Used by its reader's thread.
 */
final class PartitionStream {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionStream.class);
    private static final int BATCH_BYTES = 256 << 10;
    private static final Duration RETRY = Duration.ofMillis(100);

    final TopicPartition partition;
    final Progress progress;

    private final Tidetable cluster;
    private final Function<String, CompletableFuture<Long>> positions;
    private final ProducerOptions options;
    private @Nullable CompletableFuture<Long> position;
    private @Nullable Producer producer;
    private long resumeNanos = System.nanoTime();
    private AtomicBoolean broken = new AtomicBoolean();
    private volatile @Nullable String problem;

    PartitionStream(
            TopicPartition partition,
            Progress progress,
            Tidetable cluster,
            Function<String, CompletableFuture<Long>> positions,
            ProducerOptions options) {
        this.partition = partition;
        this.progress = progress;
        this.cluster = cluster;
        this.positions = positions;
        this.options = options;
    }

    /** Takes the next step towards reading, without blocking. Whether the partition may be fetched now. */
    boolean prepare(LongConsumer seek) {
        if (producer != null && broken.get()) rewindAfter(RETRY);
        if (producer != null) return true;
        if (System.nanoTime() - resumeNanos < 0) return false;
        if (position == null) position = positions.apply(options.stream());
        if (!position.isDone()) return false;
        long offset = position.resultNow();
        position = null;
        broken = new AtomicBoolean();
        producer = cluster.producer(options.withStream(options.stream(), offset));
        progress.onRewound(offset);
        seek.accept(offset);
        return true;
    }

    /** Sends the records, and covers every offset before {@code next}. Waits while too much is uncommitted. */
    void send(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, long next, EventBatch batch) {
        for (ConsumerRecord<?, ByteBuffer> record : records) {
            RecordDecoder.add(record, batch);
            if (batch.sizeBytes() >= BATCH_BYTES) hand(batch, record.offset() + 1);
        }
        hand(batch, next);
    }

    private void hand(EventBatch batch, long to) {
        if (producer != null && to > producer.nextOffset()) {
            AtomicBoolean flag = broken;
            CompletableFuture<Long> committed = producer.send(batch, to);
            progress.onHanded(to, System.nanoTime());
            var _ = committed.whenComplete((epoch, failure) -> {
                if (failure == null) progress.onCommitted(to);
                else if (!flag.getAndSet(true))
                    LOG.debug("Stream {} rewinds: {}", options.stream(), failure.getMessage());
            });
            problem = null;
        }
        batch.clear();
    }

    /** Lets what was read commit, which may be the last chance for it, and then tries again now and then. */
    void stop(String why, Duration retry) {
        if (!why.equals(problem)) LOG.warn("Kafka source '{}': {}", options.source(), why);
        problem = why;
        try {
            if (producer != null) producer.flush();
        } catch (TidetableException e) {
            LOG.debug("Stream {} rewinds: {}", options.stream(), e.getMessage());
        }
        rewindAfter(retry);
    }

    void onCaughtUp() {
        problem = null;
        progress.onCaughtUp(System.nanoTime());
    }

    void rewindAfter(Duration pause) {
        if (producer != null) producer.close();
        producer = null;
        position = null;
        resumeNanos = System.nanoTime() + pause.toNanos();
    }

    /** Any thread. */
    @Nullable
    String problem() {
        return problem;
    }
}
