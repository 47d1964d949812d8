package io.tidetable.kafka;

import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.jspecify.annotations.Nullable;

/**
 * One source's job parameters, {@code kafka.SOURCE.NAME}. A name with a dot in it is Kafka's own, and is passed on.
 *
 * @param startFor the {@link Topic#reading} that the start is meant for, if it names one
 * @param skipExpired whether to go on past offsets that Kafka has deleted, instead of stopping
 * @param readers the most threads that read this source on one node
 */
record SourceSettings(
        Catalog.Source source,
        int sourceNumber,
        String topic,
        Start start,
        @Nullable String startFor,
        boolean skipExpired,
        int readers,
        Map<String, String> passedOn) {
    private static final String PREFIX = "kafka.";
    private static final List<String> OWN = List.of("topic", "start", "expired", "readers");
    static final Pattern TOPIC = Pattern.compile("[A-Za-z0-9._-]{1,249}");

    /** Offsets are the epoch's business, and records reach the job as bytes. */
    private static final Map<String, String> FIXED = Map.of(
            ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false",
            ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none",
            ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG,
                    "org.apache.kafka.common.serialization.ByteBufferDeserializer",
            ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG,
                    "org.apache.kafka.common.serialization.ByteBufferDeserializer");

    private static final Map<String, String> DEFAULTS = Map.of(
            ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed",
            ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false",
            ConsumerConfig.ENABLE_METRICS_PUSH_CONFIG, "false",
            ConsumerConfig.METRIC_REPORTER_CLASSES_CONFIG, "",
            ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "4000",
            ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, "100",
            ConsumerConfig.FETCH_MAX_BYTES_CONFIG, "16777216",
            ConsumerConfig.RECEIVE_BUFFER_CONFIG, "-1");

    /** @throws IllegalArgumentException naming the source and the cause, and no secret */
    static List<SourceSettings> parseAll(List<JobSpec.Parameter> parameters, Catalog catalog) {
        Map<String, Map<String, String>> bySource = new TreeMap<>();
        for (JobSpec.Parameter parameter : parameters) {
            if (!parameter.name().startsWith(PREFIX) || parameter.name().startsWith(SinkSettings.PREFIX)) continue;
            String[] parts = parameter.name().substring(PREFIX.length()).split("\\.", 2);
            bySource.computeIfAbsent(parts[0], source -> new TreeMap<>())
                    .put(parts.length > 1 ? parts[1] : "", parameter.value());
        }
        List<SourceSettings> all = new ArrayList<>();
        bySource.forEach((source, values) -> {
            try {
                all.add(parse(source, values, catalog));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("Kafka source '" + source + "': " + e.getMessage(), e);
            }
        });
        return all;
    }

    private static SourceSettings parse(String source, Map<String, String> values, Catalog catalog) {
        int number = catalog.sourceIndex(source);
        require(
                number >= 0 && catalog.sources().get(number).live(),
                "the job has no such source; parameters are named kafka.SOURCE.SETTING");
        Map<String, String> passedOn = new TreeMap<>(values);
        passedOn.keySet().removeAll(OWN);
        for (String name : passedOn.keySet()) {
            require(
                    name.contains(".") || ConsumerConfig.configNames().contains(name),
                    "'" + name + "' is none of " + OWN + " and no Kafka setting");
            require(!FIXED.containsKey(name), name + " cannot be set");
        }
        require(passedOn.containsKey(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG), "bootstrap.servers is missing");
        String topic = values.getOrDefault("topic", "");
        require(
                TOPIC.matcher(topic).matches(),
                topic.isEmpty() ? "topic is missing" : "'" + topic + "' is not a topic's name");
        String expired = values.getOrDefault("expired", "stop");
        require(expired.equals("stop") || expired.equals("skip"), "expired is stop or skip, not '" + expired + "'");
        String readers = values.getOrDefault(
                "readers", Integer.toString(Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8)));
        require(readers.matches("[1-9][0-9]?"), "readers is a number from 1 to 99, not '" + readers + "'");
        String[] start = values.getOrDefault("start", "earliest").split("@", 2);
        return new SourceSettings(
                catalog.sources().get(number),
                number,
                topic,
                Start.parse(start[0]),
                start.length > 1 ? start[1] : null,
                expired.equals("skip"),
                Integer.parseInt(readers),
                passedOn);
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) throw new IllegalArgumentException(otherwise);
    }

    /** Whether both ask the same of the same brokers. */
    boolean readsAs(SourceSettings other) {
        return topic.equals(other.topic) && start.equals(other.start) && passedOn.equals(other.passedOn);
    }

    Schema schema() {
        return new Schema(source.name(), sourceNumber, source.fields());
    }

    Map<String, Object> kafkaConfig() {
        Map<String, Object> config = new HashMap<>(DEFAULTS);
        config.putAll(passedOn);
        config.putAll(FIXED);
        return config;
    }

    IsolationLevel isolation() {
        boolean uncommitted = "read_uncommitted".equals(passedOn.get(ConsumerConfig.ISOLATION_LEVEL_CONFIG));
        return uncommitted ? IsolationLevel.READ_UNCOMMITTED : IsolationLevel.READ_COMMITTED;
    }

    String explain(Throwable failure) {
        return Causes.explain(failure, passedOn);
    }

    @Override
    public String toString() {
        return "Kafka source '" + source.name() + "'";
    }
}
