package io.tidetable.kafka.sink;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.Tidetable;
import io.tidetable.kafka.common.KnownBrokers;
import io.tidetable.kafka.common.Objections;
import io.tidetable.kafka.common.SinkSettings;
import io.tidetable.kafka.survey.TopicView;
import io.tidetable.wire.catalog.Predecessor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One producer's turn at writing an output to its topic. A new writer first fences all earlier ones, which ends their
 * {@link SinkTransactions} and {@link SinkLetters}, and only then reads the cursor and the letters that those have committed.
 * So it goes on exactly where the topic ends, and after any failure the thing to do is to make a new writer.
 */
final class SinkWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SinkWriter.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final SinkSettings settings;
    private final SinkSettings reaching;
    private final SinkStreams streams;
    private final Tidetable cluster;
    private final KafkaProducer<byte[], byte[]> producer;
    private final SinkTransactions transactions;
    private final Inheritance inheritance;
    private final SinkLetters letters;
    private final SinkProgress start;
    private final EarlierLetters earlierLetters;

    SinkWriter(SinkSettings settings, SinkStreams streams, KnownBrokers brokers) {
        this.settings = settings;
        this.streams = streams;
        this.cluster = streams.cluster();
        String id = id(cluster.map().cluster());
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
            // The transaction that follows fails if a later writer has begun, so the last to fence Kafka also fences
            // the letters last.
            letters = new SinkLetters(cluster, settings.output());
            try (var consumer = consumer(reaching, id)) {
                start = resume(consumer);
            }
            earlierLetters = findEarlierLetters();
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

    private static KafkaConsumer<byte[], byte[]> consumer(SinkSettings settings, String id) {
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
        try (var consumer = consumer(reaching, id(all.getLast().cluster()))) {
            return Optional.of(new SinkTransactions.PredecessorGroup(
                    consumer.groupMetadata(),
                    inheritance.before(all.size() - 1),
                    inheritance.firstAfter(all.size() - 1)));
        }
    }

    private SinkProgress resume(KafkaConsumer<?, ?> consumer) {
        var chooser = new SinkStart(settings, streams, inheritance, this::progressOf);
        transactions.requireRealCoordinator(consumer);
        SinkProgress found = committed(consumer, settings.topic())
                .filter(offset -> !SinkProgress.isHandedOver(offset))
                .flatMap(SinkProgress::parse)
                // One that was saved while this cluster was still empty knows nothing of the backup that it has taken
                // since.
                .filter(own -> own.restoredFrom() == inheritance.restoredFrom())
                // A restore of this cluster's backup has written to the topic since.
                .filter(own -> SinkPages.isOwn(own.cursor(), cluster) || inheritance.covers(own.cursor()))
                .orElseGet(() -> {
                    boolean isNew = consumer.endOffsets(partitions(consumer), PATIENCE).values().stream()
                            .allMatch(end -> end == 0);
                    var _ = chooser.choose(isNew); // Only a start that an operator has allowed may stop another sink.
                    if (!isNew) stopPredecessor();
                    OutputCursor cursor = chooser.choose(isNew);
                    if (inheritance.covers(cursor)) keepRefusedSinceBackup();
                    // Saved by itself, since a first page that is aborted leaves a topic that is no longer new.
                    return transactions.save(SinkProgress.at(cursor, inheritance.restoredFrom()));
                });
        chooser.useUp();
        return found;
    }

    private EarlierLetters findEarlierLetters() {
        boolean mayHaveAny =
                letters.newest().isPresent() || !inheritance.predecessors().isEmpty();
        List<SinkResends.Letter> all = mayHaveAny ? new SinkResends(cluster, settings.output()).current() : List.of();
        if (all.isEmpty()) return new EarlierLetters(all, Optional.empty());
        Predicate<String> isOwn = SinkPump.refusalsOf(settings.topic(), topicId());
        return new EarlierLetters(
                all.stream().filter(letter -> isOwn.test(letter.cause())).toList(), letters.newest());
    }

    private void keepRefusedSinceBackup() {
        var kept = new SinkResends(cluster, settings.output());
        for (OutputPage alone : inheritance.refusedSinceBackup(settings.topic(), this::progressOf, kept::current)) {
            String id = topicId();
            letters.keep(
                    alone,
                    id,
                    LetterCause.of(settings.topic(), id, alone, Inheritance.SENT_AFTER_BACKUP)
                            .text());
        }
    }

    /** The cluster that was backed up may still run, or be started again. Its sink must not write to this topic beside this one. */
    private void stopPredecessor() {
        List<Predecessor> all = inheritance.predecessors();
        if (all.isEmpty()) return;
        String id = id(all.getLast().cluster());
        try (var consumer = consumer(reaching, id)) {
            if (committed(consumer, settings.topic()).isEmpty()) return;
            var fence = new KafkaProducer<byte[], byte[]>(reaching.producerConfig(id));
            try {
                fence.initTransactions();
                committed(consumer, settings.topic())
                        .flatMap(SinkProgress::parse)
                        .ifPresent(
                                new SinkTransactions(settings, fence, consumer.groupMetadata(), Optional.empty())
                                        ::handOver);
            } finally {
                fence.close(Duration.ZERO);
            }
        } catch (AuthorizationException e) {
            LOG.warn("{} cannot stop the sink of the cluster that was backed up: {}", settings, settings.explain(e));
        }
    }

    /** The brokers answer only once that sink's last commit has gone one way or the other. */
    private Optional<SinkProgress> progressOf(Predecessor predecessor, String topic) {
        try (var consumer = consumer(reaching, id(predecessor.cluster()))) {
            return committed(consumer, topic).flatMap(SinkProgress::parse);
        }
    }

    private static Optional<OffsetAndMetadata> committed(KafkaConsumer<?, ?> consumer, String topic) {
        TopicPartition bookmark = SinkSettings.bookmark(topic);
        return Optional.ofNullable(consumer.committed(Set.of(bookmark)).get(bookmark));
    }

    /** Of that cluster's consumer group and transactions. */
    private String id(long ofCluster) {
        return "tidetable-%x-%s".formatted(ofCluster, settings.output());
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

    SinkLetters letters() {
        return letters;
    }

    EarlierLetters earlierLetters() {
        return earlierLetters;
    }

    SinkTransactions transactions() {
        return transactions;
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }
}
