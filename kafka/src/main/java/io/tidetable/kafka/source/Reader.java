package io.tidetable.kafka.source;

import io.tidetable.kafka.common.KnownBrokers;
import io.tidetable.kafka.common.Leniency;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.common.Topic;
import io.tidetable.kafka.log.LogCheck;
import io.tidetable.kafka.log.Position;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.kafka.survey.FetchAnswers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread and one consumer, which carry some partitions from Kafka to the cluster until interrupted. */
final class Reader implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(Reader.class);
    private static final Duration POLL = Duration.ofMillis(25);
    private static final int RECORDS_PER_TURN = 4000;
    private static final Duration RETRY = Duration.ofSeconds(1);
    private static final Duration RETRY_MISSING = Duration.ofSeconds(5);
    private static final Duration RETRY_UNVERIFIED = Duration.ofMinutes(1);

    /** A consumer that sees no records for this long, though the partition's leader is known to have some, is made anew. */
    private static final Duration STUCK = Duration.ofSeconds(5);

    private final SourceSettings settings;
    private final KnownBrokers brokers;
    private final Map<TopicPartition, PartitionStream> streams = new LinkedHashMap<>();
    private final RecordDecoder events;
    private final Runnable endReading;
    private final Topic topic;
    private final int fetchBytes;
    private long polledNanos = System.nanoTime();
    private long pollingSinceNanos = polledNanos;
    private @Nullable Brokers admin;
    private volatile boolean stopped;
    private volatile @Nullable String problem;

    /** @param endReading stops the whole topic until an operator says where to go on */
    Reader(
            SourceSettings settings,
            KnownBrokers brokers,
            Topic topic,
            List<PartitionStream> streams,
            RecordDecoder events,
            int fetchBytes,
            Runnable endReading) {
        this.fetchBytes = fetchBytes;
        this.settings = settings;
        this.brokers = brokers;
        this.topic = topic;
        this.events = events;
        this.endReading = endReading;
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
                } catch (RuntimeException | Error e) {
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
        var watch = new TopicWatch(topic, this::askForTopic);
        var consumer = watch.openConsumer(settings.through(brokers).consumerConfig(fetchBytes));
        try {
            consumer.assign(streams.keySet());
            // Polling needs a position for each, though none is fetched until the cluster has given the real one.
            for (TopicPartition partition : streams.keySet()) consumer.seek(partition, 0);
            var answers = new FetchAnswers(consumer);
            while (!stopped) readOnce(consumer, watch, answers);
        } finally {
            events.clear();
            streams.values().forEach(stream -> stream.rewindAfter(Duration.ZERO));
            var _ = Thread.interrupted();
            consumer.close(CloseOptions.timeout(Duration.ZERO));
            if (admin != null) admin.close();
            admin = null;
        }
    }

    private void readOnce(KafkaConsumer<ByteBuffer, ByteBuffer> consumer, TopicWatch watch, FetchAnswers answers)
            throws InterruptedException {
        List<PartitionStream> ready = new ArrayList<>();
        for (PartitionStream stream : streams.values()) {
            if (stream.prepare(at -> consumer.seek(stream.partition, at.forSeek()), events)) {
                stream.check
                        .begin(stream.progress.silences(System.nanoTime()))
                        .ifPresent(mark -> consumer.seek(stream.partition, mark));
                consumer.resume(List.of(stream.partition));
                ready.add(stream);
            } else consumer.pause(List.of(stream.partition));
        }
        long beganNanos = System.nanoTime();
        Set<TopicPartition> fetched;
        try {
            for (PartitionStream stream : ready) stopIfReplaced(consumer, watch, stream);
            fetched = pollSeveral(consumer, watch, ready);
        } catch (OffsetOutOfRangeException e) {
            watch.requireSameTopic();
            e.offsetOutOfRangePartitions()
                    .forEach((partition, offset) -> onMissing(consumer, stream(partition), offset, e));
            return;
        }
        answers.onPolled(beganNanos);
        for (PartitionStream stream : streams.values()) stopIfUnverified(stream);
        ready.removeIf(stream -> stream.check.state() != LogCheck.State.SAME);
        boolean allCaughtUp = true;
        for (PartitionStream stream : ready) {
            // The lag is negative after a start behind a transaction that is still open.
            boolean caughtUp = consumer.currentLag(stream.partition).orElse(1) <= 0;
            if (caughtUp)
                stream.onCaughtUp(
                        watch.leaderOf(stream.partition).map(answers::lastOf).orElse(OptionalLong.empty()));
            if (caughtUp || !fetched.isEmpty()) problem = null;
            allCaughtUp &= caughtUp;
        }
        requireProgress(allCaughtUp ? ready : List.of());
    }

    /**
     * Polls are small, so that their records are still in the processor's cache when they are decoded. Several go into one batch.
     *
     * @param ready loses each stream whose records were not sent
     * @return the partitions that had records
     */
    private Set<TopicPartition> pollSeveral(
            KafkaConsumer<ByteBuffer, ByteBuffer> consumer, TopicWatch watch, List<PartitionStream> ready)
            throws InterruptedException {
        Set<TopicPartition> fetched = new HashSet<>();
        var batch = new OpenBatch(events, stream -> seekToHanded(consumer, stream));
        try {
            for (int count = 0; count < RECORDS_PER_TURN && batch.unsent().isEmpty(); ) {
                watch.renew();
                ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(count == 0 ? POLL : Duration.ZERO);
                if (!records.nextOffsets().isEmpty()) watch.requireSameTopic();
                for (var next : records.nextOffsets().entrySet())
                    take(
                            consumer,
                            stream(next.getKey()),
                            new ArrayList<>(records.records(next.getKey())),
                            next.getValue(),
                            batch);
                if (records.isEmpty()) break;
                fetched.addAll(records.partitions());
                count += records.count();
            }
        } catch (OffsetOutOfRangeException e) {
            batch.flush();
            throw e;
        }
        batch.flush();
        ready.removeAll(batch.unsent());
        return fetched;
    }

    private void take(
            KafkaConsumer<?, ?> consumer,
            PartitionStream stream,
            List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
            OffsetAndMetadata next,
            OpenBatch batch)
            throws InterruptedException {
        Position at = stream.handed();
        if (at == null || batch.unsent().contains(stream)) return;
        if (stream.check.state() == LogCheck.State.DIFFERENT) {
            batch.leaveOut(stream);
            onLostTrack(stream, at.offset());
            return;
        }
        LogCheck.Verdict verdict = stream.check.judge(records, next.offset());
        if (verdict == LogCheck.Verdict.APPLY) batch.add(stream, records, next);
        else batch.leaveOut(stream);
        if (verdict == LogCheck.Verdict.GO_BACK) seekToHanded(consumer, stream);
    }

    /** A leader that is cut off from Kafka's controller goes on saying that it has no new records, and a consumer stays with it. */
    private void requireProgress(List<PartitionStream> caughtUp) {
        long now = System.nanoTime();
        // While this thread waited for the cluster, the consumer could learn nothing.
        if (now - polledNanos > RETRY.toNanos()) pollingSinceNanos = now;
        polledNanos = now;
        for (PartitionStream stream : caughtUp) {
            if (Math.min(now - pollingSinceNanos, stream.progress.unreadNanos(now)) > STUCK.toNanos())
                throw new IllegalStateException("the broker of " + stream.partition
                        + " lacks records that another broker has, so it may be cut off");
        }
    }

    private static void seekToHanded(KafkaConsumer<?, ?> consumer, PartitionStream stream) {
        Position handed = stream.handed();
        // A stream that has stopped seeks when it starts again.
        if (handed != null) consumer.seek(stream.partition, handed.forSeek());
    }

    private void stopIfUnverified(PartitionStream stream) {
        Position at = stream.handed();
        if (at == null || stream.check.state() != LogCheck.State.UNVERIFIED) return;
        stream.stopAlone(
                ("offset %d%s is next, but the last records that were read are gone, so this may be another log. If the topic"
                                + " has been restored from a snapshot, rewind the source. Otherwise deploy with %s=read."
                                + " A compacted topic need not stop if it has message.timestamp.type=LogAppendTime, and the account may describe its configs")
                        .formatted(at.offset(), where(stream), settings.format().parameter(Leniency.UNVERIFIED)),
                RETRY_UNVERIFIED);
    }

    private Topic askForTopic() {
        try {
            if (admin == null) admin = new Brokers(settings.through(brokers));
            return admin.describe(null);
        } catch (ExecutionException e) {
            throw new KafkaException(e);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }

    /** Where the last record read is gone, the leader is first asked where the logs part. If it can say, this throws that. */
    private void stopIfReplaced(KafkaConsumer<?, ?> consumer, TopicWatch watch, PartitionStream stream) {
        if (stream.check.state() != LogCheck.State.DIFFERENT) return;
        try {
            long accepted = consumer.position(stream.partition, Duration.ZERO);
            watch.requireSameTopic();
            onLostTrack(stream, accepted);
        } catch (TimeoutException e) {
            LOG.trace("The leader of {} has yet to answer", stream.partition);
        }
    }

    private static long earliest(KafkaConsumer<?, ?> consumer, PartitionStream stream) {
        return Objects.requireNonNull(
                consumer.beginningOffsets(List.of(stream.partition)).get(stream.partition));
    }

    private void onMissing(
            KafkaConsumer<?, ?> consumer, PartitionStream stream, long offset, OffsetOutOfRangeException failure) {
        PartitionState at = stream.state();
        if (at != null && stream.check.isFetching(offset)) {
            if (offset < earliest(consumer, stream)) stream.check.onExpired();
            else stream.check.onTooShort();
            seekToHanded(consumer, stream);
            return;
        }
        // The consumer may report on a position that it has left since.
        if (at == null || at.next().offset() != offset) return;
        if (failure instanceof LogTruncationException truncation) {
            OffsetAndMetadata divergent = truncation.divergentOffsets().get(stream.partition);
            Optional<PartitionState> parted = divergent == null
                    ? Optional.empty()
                    : at.partingAt(new Position(divergent.leaderEpoch().orElse(-1), divergent.offset()));
            if (parted.isEmpty()) onLostTrack(stream, offset);
            else {
                String lost = offsets(stream, parted.get().next().offset(), offset)
                        + " were lost by Kafka after they had been read. They stay applied, and the records that take their offsets are read too";
                jump(consumer, stream, parted.get(), lost);
            }
            return;
        }
        long earliest = earliest(consumer, stream);
        String expired = offsets(stream, offset, earliest) + " expired before they were read";
        if (offset >= earliest) onLostTrack(stream, offset);
        else if (settings.leniency().skipsExpired())
            jump(consumer, stream, at.skippingTo(earliest), expired + ", and were skipped");
        else {
            String cure = "; to go on without them, deploy with kafka."
                    + settings.source().name() + ".expired=skip";
            stream.stopAlone(expired + cure, RETRY_MISSING);
        }
    }

    private void jump(KafkaConsumer<?, ?> consumer, PartitionStream stream, PartitionState to, String why) {
        stream.jump(to, why, events);
        consumer.seek(stream.partition, to.next().forSeek());
    }

    /**
     * Kafka lacks what was read, and its leader epochs do not say where the logs part, as after a restore from a snapshot. To wait
     * until the log has grown back would skip the records that it grows by.
     */
    private void onLostTrack(PartitionStream stream, long offset) {
        endReading.run();
        stream.stop("offset " + offset + where(stream) + " is next, but Kafka's log has gone back", RETRY_MISSING);
    }

    private static String offsets(PartitionStream stream, long from, long to) {
        return "offsets " + from + " to " + (to - 1) + where(stream);
    }

    private static String where(PartitionStream stream) {
        return " of topic " + stream.partition.topic() + ", partition " + stream.partition.partition();
    }

    private PartitionStream stream(TopicPartition partition) {
        return Objects.requireNonNull(streams.get(partition));
    }
}
