package io.tidetable.kafka.sink;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.Tidetable;
import io.tidetable.kafka.common.KnownBrokers;
import io.tidetable.kafka.common.Objections;
import io.tidetable.kafka.common.SinkSettings;
import io.tidetable.kafka.survey.TopicView;
import io.tidetable.wire.catalog.Predecessor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * One producer's turn at writing an output to its topic. A new writer first fences all earlier ones, which ends their
 * {@link SinkTransactions}, and only then reads the cursor that those have committed.
 * So it goes on exactly where the topic ends, and after any failure the thing to do is to make a new writer.
 */
final class SinkWriter implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final SinkSettings settings;
    private final SinkSettings reaching;
    private final SinkStreams streams;
    private final Tidetable cluster;
    private final KafkaProducer<byte[], byte[]> producer;
    private final SinkTransactions transactions;
    private final Inheritance inheritance;
    private final SinkProgress start;

    SinkWriter(SinkSettings settings, SinkStreams streams, KnownBrokers brokers) {
        this.settings = settings;
        this.streams = streams;
        this.cluster = streams.cluster();
        String id = settings.id(cluster.map().cluster());
        reaching = settings.through(brokers);
        ConsumerGroupMetadata group;
        // The producer would make a topic of a mistyped name, if the broker lets it.
        try (var consumer = consumer(reaching, id)) {
            partitions(consumer);
            brokers.learn(consumer.partitionsFor(settings.topic(), PATIENCE).stream()
                    .flatMap(each -> Stream.of(each.replicas())));
            group = consumer.groupMetadata();
        }
        inheritance = Inheritance.of(cluster, settings.output());
        Optional<SinkTransactions.PredecessorGroup> predecessor = predecessorGroup();
        producer = new KafkaProducer<>(reaching.producerConfig(id));
        transactions = new SinkTransactions(settings, producer, group, predecessor);
        try {
            producer.initTransactions();
            try (var consumer = consumer(reaching, id)) {
                start = resume(consumer);
            }
        } catch (RuntimeException e) {
            producer.close(Duration.ZERO);
            throw e;
        }
    }

    /** Why a deploy of that sink must be refused, if it must. */
    static Optional<String> objection(SinkSettings settings) throws InterruptedException {
        var consumer = consumer(settings, "check");
        try {
            if (!consumer.partitionsFor(settings.topic(), Objections.SILENCE).isEmpty()) return Optional.empty();
            Thread.sleep(Objections.NEWS_DELAY);
            if (!consumer.partitionsFor(settings.topic(), Objections.SILENCE).isEmpty()) return Optional.empty();
            return Optional.of("the brokers have no topic '" + settings.topic() + "'");
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    static KafkaConsumer<byte[], byte[]> consumer(SinkSettings settings, String id) {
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

    private Optional<SinkTransactions.PredecessorGroup> predecessorGroup() {
        List<Predecessor> all = inheritance.predecessors();
        if (all.isEmpty()) return Optional.empty();
        try (var consumer = consumer(reaching, settings.id(all.getLast().cluster()))) {
            return Optional.of(new SinkTransactions.PredecessorGroup(
                    consumer.groupMetadata(),
                    inheritance.before(all.size() - 1),
                    inheritance.firstAfter(all.size() - 1)));
        }
    }

    private SinkProgress resume(KafkaConsumer<?, ?> consumer) {
        transactions.requireRealCoordinator(consumer);
        Optional<OffsetAndMetadata> saved = committed(consumer, settings.topic());
        var chooser = new SinkStart(
                settings, streams, inheritance, saved.filter(this::isTakenOver).isPresent(), this::progressOf);
        SinkProgress found = saved.filter(offset -> !SinkProgress.isHandedOver(offset))
                .flatMap(SinkProgress::parse)
                // One that was saved while this cluster was still empty knows nothing of the backup that it has taken
                // since.
                .filter(own -> own.restoredFrom() == inheritance.restoredFrom())
                // A restore of this cluster's backup has written to the topic since.
                .filter(own -> SinkPages.isOwn(own.cursor(), cluster) || inheritance.covers(own.cursor()))
                .orElseGet(() -> begin(chooser, consumer));
        chooser.useUp();
        return found;
    }

    /** A cursor that is still among a predecessor's records says exactly where to go on, whoever has moved it. */
    private boolean isTakenOver(OffsetAndMetadata saved) {
        Optional<OutputCursor> cursor = SinkProgress.parse(saved).map(SinkProgress::cursor);
        if (cursor.filter(inheritance::covers).isPresent()) return false;
        return SinkProgress.isHandedOver(saved)
                || cursor.filter(each -> !SinkPages.isOwn(each, cluster)).isPresent();
    }

    private SinkProgress begin(SinkStart chooser, KafkaConsumer<?, ?> consumer) {
        var takeover = new Takeover(reaching, inheritance);
        boolean isNew = isEmpty(consumer) && !takeover.hasRival();
        var _ = chooser.choose(isNew); // Only a start that an operator has allowed may stop another sink.
        takeover.run();
        // A sink that has just been stopped may have written meanwhile.
        SinkProgress first = chooser.choose(isNew && isEmpty(consumer));
        // Saved by itself, since a first page that is aborted leaves a topic that is no longer new.
        return transactions.save(first);
    }

    private boolean isEmpty(KafkaConsumer<?, ?> consumer) {
        return consumer.endOffsets(partitions(consumer), PATIENCE).values().stream()
                .allMatch(end -> end == 0);
    }

    /** The brokers answer only once that sink's last commit has gone one way or the other. */
    private Optional<SinkProgress> progressOf(Predecessor predecessor, String topic) {
        try (var consumer = consumer(reaching, settings.id(predecessor.cluster()))) {
            return committed(consumer, topic).flatMap(SinkProgress::parse);
        }
    }

    static Optional<OffsetAndMetadata> committed(KafkaConsumer<?, ?> consumer, String topic) {
        TopicPartition bookmark = SinkSettings.bookmark(topic);
        return Optional.ofNullable(consumer.committed(Set.of(bookmark)).get(bookmark));
    }

    /** The id that the topic has now. */
    String topicId() {
        Admin admin = Admin.create(reaching.adminConfig());
        try {
            return TopicView.ask(admin, settings.topic(), null, PATIENCE)
                    .topic()
                    .id();
        } catch (ExecutionException e) {
            throw new KafkaException("the brokers do not describe the topic", e);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } finally {
            admin.close(Duration.ZERO);
        }
    }

    /** Where the topic ended when this writer was made. */
    SinkProgress start() {
        return start;
    }

    /** Asks the brokers only if the sink has any letter. */
    SinkPump.Letters letters() {
        var stored = new SinkResends(cluster, settings.output());
        List<SinkResends.Letter> all =
                stored.mayHaveMadeAny() || !inheritance.predecessors().isEmpty() ? stored.current() : List.of();
        String topicId = all.isEmpty() ? "" : topicId();
        Map<RecordPlace, String> byPlace = new HashMap<>();
        for (SinkResends.Letter letter : all)
            letter.cause().placeFor(settings.topic(), topicId).ifPresent(place -> byPlace.put(place, letter.key()));
        return new SinkPump.Letters(byPlace, stored::delete);
    }

    SinkTransactions transactions() {
        return transactions;
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }
}
