package io.tidetable.kafka.source;

import io.tidetable.kafka.common.Objections;
import io.tidetable.kafka.common.RegistrySettings;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.common.Start;
import io.tidetable.kafka.common.Topic;
import io.tidetable.kafka.log.Position;
import io.tidetable.kafka.registry.SchemaRegistry;
import io.tidetable.wire.Reply;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Gathers the {@link Objections} to the sources of a job's next version, since a source that cannot be read makes every read stale.
 *
 * @param running the sources of the version that is replaced. One that stays as it is must not hold up a deploy, which may be the
 *     cure for something else.
 * @param rollsBack whether the version has run before. Its fields are not looked for then, since a rollback cannot set {@code missing}.
 */
record TopicProbe(Job job, List<SourceSettings> running, Function<String, FormerReadings> formerOf, boolean rollsBack) {
    /** What the job has done so far. */
    enum Job {
        /** Its cluster is being founded, and may be older than its topics. */
        FOUNDING,
        /** Its restore is ending with the backup's parameters. A refusal would keep it closed, also to the deploy that mends them. */
        RESTORING,
        WITHOUT_INPUT,
        WITH_INPUT
    }

    /** Fewer offsets than this are read within about the time that a new source takes to start. */
    private static final long LONG_HISTORY = 100_000;

    static TopicProbe ofFirstVersion(Job job) {
        return new TopicProbe(job, List.of(), _ -> new FormerReadings(Map.of(), List.of()), false);
    }

    /** @throws IllegalArgumentException naming the source and the cause, and no secret */
    void require(List<SourceSettings> sources) {
        if (job == Job.RESTORING) return;
        try (var objections = new Objections()) {
            for (SourceSettings source : sources) {
                if (job != Job.FOUNDING && running.stream().noneMatch(source::readsAs)) {
                    objections.ask(source, source::explain, () -> unusableSetting(source));
                    objections.ask(source, source::explain, () -> brokersObjection(source));
                }
                Optional<RegistrySettings> registry = source.format().registry();
                if (job != Job.FOUNDING
                        && registry.isPresent()
                        && running.stream()
                                .noneMatch(other -> other.format().registry().equals(registry)))
                    objections.ask(source, source::explain, () -> {
                        new SchemaRegistry(registry.get()).requireLogin();
                        return Optional.empty();
                    });
                if (!rollsBack)
                    objections.ask(
                            source, source::explain, () -> FieldSample.objection(source, running, Objections.SILENCE));
                if (!rollsBack && running.stream().noneMatch(source::readsAs))
                    objections.ask(source, source::explain, () -> historyObjection(source));
            }
            objections.requireNone();
        }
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

    private Optional<String> historyObjection(SourceSettings source) {
        return source.startIsOpen(formerOf.apply(source.topic()).streams())
                ? FieldSample.objectionToHistory(source, Objections.SILENCE)
                : Optional.empty();
    }

    private Optional<String> brokersObjection(SourceSettings source) throws ExecutionException, InterruptedException {
        try (var brokers = new Brokers(source)) {
            return startObjection(source, describe(brokers), brokers);
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) throw e;
            return Optional.of("the brokers have no topic '" + source.topic() + "'");
        } catch (IllegalArgumentException e) {
            return Optional.of(source.explain(e));
        }
    }

    /** A start that has been used stays among the parameters, and Kafka may long have deleted its offsets. So it is not judged. */
    private Optional<String> startObjection(SourceSettings source, Topic topic, Brokers brokers)
            throws ExecutionException, InterruptedException {
        FormerReadings former = formerOf.apply(topic.name());
        List<Reply.StreamOffset> own = former.streams().stream()
                .filter(at -> at.source() == source.sourceNumber())
                .toList();
        String reading = source.startFor();
        if (!source.startIsOpen(own)) return Optional.empty();
        if (topic.readingsAmong(own).isEmpty()
                && !former.of(topic).isEmpty()
                && !topic.id().equals(reading)) return Optional.of(renameObjection(source, topic, former));
        Start start = reading == null || reading.startsWith(topic.id()) ? source.start() : new Start.Earliest();
        Map<TopicPartition, Position> firsts = brokers.offsets(topic.all(), OffsetSpec.earliest());
        Map<TopicPartition, Position> ends = brokers.offsets(topic.all(), OffsetSpec.latest());
        long history = 0;
        for (var each : brokers.starts(topic, start).entrySet()) {
            Position at = each.getValue();
            long first = firsts.getOrDefault(each.getKey(), at).offset();
            if (start instanceof Start.Offsets && at.offset() < first)
                return Optional.of("start names offset %d of partition %d, which now begins at %d"
                        .formatted(at.offset(), each.getKey().partition(), first));
            history += Math.max(0, ends.getOrDefault(each.getKey(), at).offset() - at.offset());
        }
        boolean surprises = job == Job.WITH_INPUT
                && source.backfill() == SourceSettings.Backfills.UNSET
                && topic.readingsAmong(own).isEmpty();
        if (!surprises || history < LONG_HISTORY) return Optional.empty();
        return Optional.of(String.format(
                Locale.ROOT,
                "topic %s has %,d offsets to be read first, and the job may have readers. To have reads marked stale until then, so that the"
                        + " Redis port refuses plain reads, deploy with %s=stale. To leave reads unmarked though they lack those records, deploy with %<s=first",
                topic.name(),
                history,
                source.format().parameter(SourceSettings.BACKFILL)));
    }

    private String renameObjection(SourceSettings source, Topic topic, FormerReadings former) {
        return running.stream()
                .filter(other ->
                        other.topic().equals(topic.name()) && former.names().containsKey(other.sourceNumber()))
                .findFirst()
                .map(other ->
                        ("source '%s' is applying the records of topic %s, and a source with a new name does not get its offsets. First"
                                        + " stop it, by a deploy with only --drop-param '%s'. Then run this deploy again, which will say where it stopped")
                                .formatted(
                                        other.source().name(),
                                        topic.name(),
                                        other.format().parameter("*")))
                .orElseGet(() ->
                        "of topic " + topic.name() + ", " + former.describe(topic) + ". " + source.startAdvice(topic));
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
            Thread.sleep(Objections.NEWS_DELAY);
            return brokers.describe(null);
        }
    }
}
