package io.tidetable.kafka.source;

import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.kafka.common.KnownBrokers;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.common.Topic;
import io.tidetable.kafka.log.LogCheck;
import io.tidetable.kafka.log.Position;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.NameRule;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.kafka.upgrade.ReleasedMarks;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** The partitions of a topic that this node reads, and the threads that read them. */
final class Assignment implements AutoCloseable {
    private final List<PartitionStream> streams = new ArrayList<>();
    private final Map<Reader, Thread> readers = new LinkedHashMap<>();
    private final MisnamedLetters misnamed;

    Assignment(
            Feed.Task task,
            KnownBrokers brokers,
            Topic topic,
            Map<TopicPartition, Progress> partitions,
            Tidetable cluster,
            FieldCensus fields,
            Runnable endReading) {
        SourceSettings settings = task.settings();
        misnamed = new MisnamedLetters(cluster, settings, partitions.keySet());
        if (!partitions.isEmpty())
            Thread.ofVirtual().name("kafka-letters-" + settings.source().name()).start(misnamed);
        var options = ProducerOptions.of(settings.source().name())
                .withPendingBytes(task.pendingBytes() / Math.max(1, partitions.size()));
        partitions.forEach((partition, progress) -> streams.add(new PartitionStream(
                partition,
                progress,
                cluster,
                () -> committed(task, topic, partition.partition()),
                new LogCheck(
                        tail -> Brokers.compare(settings.through(brokers), partition, tail),
                        settings.leniency().readsUnverified()),
                new NameRule(settings),
                misnamed::onLetter,
                options.withStream(topic.stream(partition.partition()), 0),
                task.inEventTime())));
        int threads = Math.min(settings.readers(), streams.size());
        for (int i = 0; i < threads; i++) {
            List<PartitionStream> own = new ArrayList<>();
            for (int at = i; at < streams.size(); at += threads) own.add(streams.get(at));
            var events = new RecordDecoder(settings.format(), fields, task.kafkaFormat());
            if (!settings.leniency().skipsOversized()) events.stopAtOversized();
            if (task.inEventTime()) events.keepTimestamps();
            var reader = new Reader(settings, brokers, topic, own, events, task.pendingBytes() / 2, endReading);
            readers.put(
                    reader,
                    Thread.ofPlatform()
                            .name("kafka-" + settings.source().name() + "-" + i)
                            .daemon()
                            .start(reader));
        }
    }

    /** Empty if the partition's stream has been closed. */
    private static CompletableFuture<Optional<PartitionState>> committed(Feed.Task task, Topic topic, int partition) {
        boolean withAborted = task.settings().isolation() == IsolationLevel.READ_UNCOMMITTED;
        return task.position(topic.stream(partition)).thenCompose(stream -> {
            if (stream.nextOffset() == Request.Produce.CLOSED)
                return CompletableFuture.completedFuture(Optional.empty());
            if (!stream.state().isEmpty()) {
                PartitionState state = PartitionState.resume(stream, withAborted);
                boolean live = task.settings().backfill() == SourceSettings.Backfills.NEVER;
                return CompletableFuture.completedFuture(Optional.of(live ? state.with(Backfill.History.NONE) : state));
            }
            return ReleasedMarks.load(topic.startStream(), partition, task::position)
                    .thenApply(marks -> Optional.of(
                            PartitionState.begin(topic.id(), Position.of(stream.nextOffset()), withAborted, marks)));
        });
    }

    /** Any thread. */
    Stream<String> problems() {
        return Stream.concat(
                        readers.keySet().stream().map(Reader::problem),
                        streams.stream().map(PartitionStream::problem))
                .filter(Objects::nonNull);
    }

    /** A problem that keeps no partition from being read. Any thread. */
    Optional<String> misnamedRecords() {
        return misnamed.problem();
    }

    /** The numbers of the partitions whose logs are taken on trust. Any thread. */
    List<Integer> unproven() {
        return streams.stream()
                .filter(stream -> stream.check.isUnproven())
                .map(stream -> stream.partition.partition())
                .toList();
    }

    /** Does not wait: a reader that goes on a little beside its successor does no harm (R1). */
    @Override
    public void close() {
        misnamed.stop();
        readers.forEach((reader, thread) -> {
            reader.stop();
            thread.interrupt();
        });
    }
}
