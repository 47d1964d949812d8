package io.tidetable.kafka.source;

import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.common.Start;
import io.tidetable.kafka.common.Topic;
import io.tidetable.kafka.log.CompactedLog;
import io.tidetable.kafka.log.LogCheck;
import io.tidetable.kafka.log.Position;
import io.tidetable.kafka.log.ReadTail;
import io.tidetable.kafka.survey.TopicView;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** What a source asks Kafka, apart from records. The calls block. */
public final class Brokers implements AutoCloseable {
    private static final int TIMEOUT_MILLIS = 3000;
    private static final int CHECK_FETCH_BYTES = 1 << 20;

    private final SourceSettings settings;

    private final IsolationLevel readIsolation;
    private final Admin admin;

    public Brokers(SourceSettings settings) {

        this.settings = settings;
        readIsolation = settings.isolation();
        this.admin = Admin.create(settings.adminConfig());
    }

    Admin admin() {
        return admin;
    }

    /** @param last the topic as it was described before, if it was */
    Topic describe(@Nullable Topic last) throws ExecutionException, InterruptedException {
        return TopicView.ask(admin, settings.topic(), last, Duration.ofMillis(TIMEOUT_MILLIS))
                .topic();
    }

    /** Compares the log with what was read. The log must reach past the tail. */
    static LogCheck.Evidence compare(SourceSettings settings, TopicPartition partition, ReadTail tail) {
        var bytes = new PollBudget();
        Duration patience = Duration.ofMillis(TIMEOUT_MILLIS);
        try (var consumer = BoundedConsumer.of(settings.consumerConfig(CHECK_FETCH_BYTES), bytes)) {
            long next = tail.recent().getFirst().offset();
            OffsetAndTimestamp newer = tail.datedFrom() > next || tail.newestMillis() == Long.MAX_VALUE
                    ? null
                    : consumer.offsetsForTimes(Map.of(partition, tail.newestMillis() + 1), patience)
                            .get(partition);
            // That may be a transaction's marker, an aborted record, or one from before the reading began.
            if (newer != null) next = Math.clamp(newer.offset(), tail.datedFrom(), next);
            long beginning = Objects.requireNonNull(
                    consumer.beginningOffsets(List.of(partition), patience).get(partition));
            next = Math.max(next, beginning);
            consumer.assign(List.of(partition));
            consumer.seek(partition, next);
            boolean witnessed = false;
            while (next <= tail.recent().getLast().offset()) {
                for (var record : fetch(consumer, bytes, partition)) {
                    if (tail.excludes(record)) return LogCheck.Evidence.AGAINST;
                    witnessed |= tail.includes(record);
                }
                next = consumer.position(partition);
            }
            if (witnessed) return LogCheck.Evidence.FOR;
            CompactedLog log = (from, end) -> {
                consumer.seek(partition, from);
                List<ConsumerRecord<ByteBuffer, ByteBuffer>> records = List.of();
                while (records.isEmpty() && consumer.position(partition) < end)
                    records = fetch(consumer, bytes, partition);
                return records.stream().findFirst().filter(record -> record.offset() < end);
            };
            return isCompacted(settings) && log.hasOnlyRead(tail, beginning)
                    ? LogCheck.Evidence.COMPACTED
                    : LogCheck.Evidence.NONE;
        }
    }

    /** Moves the consumer on. It may pass only markers and aborted records. */
    private static List<ConsumerRecord<ByteBuffer, ByteBuffer>> fetch(
            Consumer<ByteBuffer, ByteBuffer> consumer, PollBudget bytes, TopicPartition partition) {
        long from = consumer.position(partition);
        bytes.renew();
        var records = consumer.poll(Duration.ofMillis(TIMEOUT_MILLIS)).records(partition);
        if (consumer.position(partition) == from)
            throw new TimeoutException("the leader of " + partition + " sends no records");
        return records;
    }

    /** False too if the account may not ask. */
    private static boolean isCompacted(SourceSettings settings) {
        var topic = new ConfigResource(ConfigResource.Type.TOPIC, settings.topic());
        try (var brokers = new Brokers(settings)) {
            ConfigEntry policy = brokers.admin
                    .describeConfigs(List.of(topic), new DescribeConfigsOptions().timeoutMs(TIMEOUT_MILLIS))
                    .all()
                    .get()
                    .getOrDefault(topic, new Config(List.of()))
                    .get(TopicConfig.CLEANUP_POLICY_CONFIG);
            return policy != null && policy.value().contains(TopicConfig.CLEANUP_POLICY_COMPACT);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof AuthorizationException) return false;
            throw new KafkaException(e);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }

    /** Leaves out a partition that has no such offset. */
    Map<TopicPartition, Position> offsets(Collection<TopicPartition> partitions, OffsetSpec which)
            throws ExecutionException, InterruptedException {
        return offsets(partitions, which, readIsolation);
    }

    /** The ends with the records of open transactions. */
    Map<TopicPartition, Position> writtenEnds(Collection<TopicPartition> partitions)
            throws ExecutionException, InterruptedException {
        return offsets(partitions, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
    }

    private Map<TopicPartition, Position> offsets(
            Collection<TopicPartition> partitions, OffsetSpec which, IsolationLevel isolation)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
        for (TopicPartition partition : partitions) asked.put(partition, which);
        var options = new ListOffsetsOptions(isolation).timeoutMs(TIMEOUT_MILLIS);
        Map<TopicPartition, Position> offsets = new HashMap<>();
        admin.listOffsets(asked, options).all().get().forEach((partition, found) -> {
            if (found.offset() >= 0)
                offsets.put(partition, new Position(found.leaderEpoch().orElse(-1), found.offset()));
        });
        return offsets;
    }

    /**
     * Each start has the epoch of the present leader, so that a loss before the first record is read is noticed too. Open
     * transactions do not count, or a start behind one would come before records that it is to leave out.
     *
     * @throws IllegalArgumentException if the start names a place that the topic lacks, or lacks so far
     */
    Map<TopicPartition, Position> starts(Topic topic, Start start) throws ExecutionException, InterruptedException {
        Instant now = Instant.now();
        // Asked first, or a record that came between the two questions would be too new for a time and too old for the
        // end.
        Map<TopicPartition, Position> ends = writtenEnds(topic.all());
        Map<TopicPartition, Position> chosen = switch (start) {
            case Start.Latest _ -> Map.of();
            case Start.Time(Instant time) ->
                offsets(
                        topic.all(),
                        OffsetSpec.forTimestamp(Math.max(0, time.toEpochMilli())),
                        IsolationLevel.READ_UNCOMMITTED);
            case Start.Earliest _, Start.Offsets _ -> offsets(topic.all(), OffsetSpec.earliest());
        };
        if (start instanceof Start.Time(Instant time) && time.isAfter(now) && chosen.size() < ends.size())
            throw new IllegalArgumentException("start names the time " + time + ", which has yet to come");
        Map<TopicPartition, Position> starts = new HashMap<>(ends);
        chosen.forEach((partition, at) -> starts.merge(
                partition, at, (end, _) -> new Position(Math.max(end.leaderEpoch(), at.leaderEpoch()), at.offset())));
        if (start instanceof Start.Offsets(var named)) {
            named.forEach((number, offset) -> {
                var partition = new TopicPartition(topic.name(), number);
                Position end = ends.get(partition);
                if (end == null)
                    throw new IllegalArgumentException("start names partition " + number + ", which the topic lacks");
                if (offset > end.offset())
                    throw new IllegalArgumentException("start names offset " + offset + " of partition " + number
                            + ", which ends at " + end.offset());
                starts.put(partition, new Position(end.leaderEpoch(), offset));
            });
        }
        return starts;
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
