package io.tidetable.kafka.source;

import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.common.Start;
import io.tidetable.kafka.common.Topic;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Asks the brokers about a deploy's topics, since a source that cannot be read makes every read stale. Only their answer
 * refuses a deploy. Their silence does not, as it may be an outage that the source will outlast.
 */
public final class TopicProbe {
    /** For all questions together, and inside the time for which the controller waits for a job to define itself. */
    private static final Duration PATIENCE = Duration.ofSeconds(7);

    /** For one answer, so that silent brokers hold a deploy up for no longer. */
    private static final Duration SILENCE = Duration.ofSeconds(3);

    /** A broker hears of a topic a moment after its creation has been acknowledged. */
    private static final Duration NEWS_DELAY = Duration.ofSeconds(1);

    private interface Question {
        Optional<String> objection(SourceSettings source);
    }

    private TopicProbe() {}

    /** @throws IllegalArgumentException naming the source and the cause, and no secret */
    public static void requireReadable(List<SourceSettings> sources) {
        require(sources, TopicProbe::objection);
    }

    /**
     * As {@link #requireReadable}, and also refuses a {@link FieldSample misnamed field}.
     *
     * @param running the sources of the job that the deploy replaces. One that stays as it is must not hold up a deploy, which may be
     *     the cure for something else.
     */
    static void requireFit(List<SourceSettings> sources, Collection<SourceSettings> running) {
        require(
                sources,
                source -> running.stream().anyMatch(source::readsAs) ? Optional.empty() : objection(source),
                source -> FieldSample.objection(source, source.newFields(running), SILENCE));
    }

    /** For a cluster's first job, whose topics may be set up later.  */
    static void requireFields(List<SourceSettings> sources) {
        require(sources, source -> FieldSample.objection(source, source.newFields(List.of()), SILENCE));
    }

    /** Asks all questions at once. One that has no answer in time counts for nothing. */
    private static void require(List<SourceSettings> sources, Question... questions) {
        var threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            List<CompletableFuture<Optional<String>>> answers = Stream.of(questions)
                    .flatMap(question -> sources.stream()
                            .map(source -> CompletableFuture.supplyAsync(
                                            () -> question.objection(source).map(why -> source + ": " + why), threads)
                                    .completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS)))
                    .toList();
            for (var answer : answers) {
                if (answer.join().isPresent())
                    throw new IllegalArgumentException(answer.join().get());
            }
        } finally {
            var _ = threads.shutdownNow();
        }
    }

    private static Optional<String> objection(SourceSettings source) {
        return unusableSetting(source).or(() -> brokersObjection(source));
    }

    /** Some settings fail only as a client is made, such as a trust store that is missing. Making a consumer asks no broker. */
    private static Optional<String> unusableSetting(SourceSettings source) {
        try {
            new KafkaConsumer<>(source.kafkaConfig()).close(CloseOptions.timeout(Duration.ZERO));
            return Optional.empty();
        } catch (KafkaException e) {
            // A name that cannot be looked up may be an outage too.
            return namesKnownHost(source) ? Optional.of(source.explain(e)) : Optional.empty();
        }
    }

    private static Optional<String> brokersObjection(SourceSettings source) {
        try (var brokers = new Brokers(source)) {
            Topic topic = describe(brokers);
            String reading = source.startFor();
            if (source.start() instanceof Start.Offsets && (reading == null || reading.startsWith(topic.id())))
                brokers.starts(topic, source.start());
            return Optional.empty();
        } catch (ExecutionException e) {
            return switch (e.getCause()) {
                case UnknownTopicOrPartitionException _ ->
                    Optional.of("the brokers have no topic '" + source.topic() + "'");
                case AuthenticationException _, AuthorizationException _ -> Optional.of(source.explain(e));
                case null, default -> Optional.empty();
            };
        } catch (IllegalArgumentException e) {
            return Optional.of(source.explain(e));
        } catch (KafkaException | InterruptedException e) {
            return Optional.empty();
        }
    }

    private static boolean namesKnownHost(SourceSettings source) {
        return Stream.of(
                        source.provided(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG).split(","))
                .map(address -> address.strip().replaceAll("^\\w+://|:[^:\\]]*$", ""))
                .anyMatch(host -> !new InetSocketAddress(host, 0).isUnresolved());
    }

    private static Topic describe(Brokers brokers) throws ExecutionException, InterruptedException {
        try {
            return brokers.describe(null);
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) throw e;
            Thread.sleep(NEWS_DELAY);
            return brokers.describe(null);
        }
    }
}
