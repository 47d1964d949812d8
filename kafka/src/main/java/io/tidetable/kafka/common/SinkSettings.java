package io.tidetable.kafka.common;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.SinkState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * One sink's job parameters, {@code kafka.output-OUTPUT.NAME}. All but {@code topic}, {@code start}, {@code skip} and {@code budget} are
 * Kafka's own, and are passed on.
 *
 * @param skip the place of a record that is given up if the brokers refuse it, or empty
 * @param budget the size of the records that are kept past their time, from which events are pushed back on, or empty
 */
public record SinkSettings(
        String output, String topic, String start, String skip, String budget, Map<String, String> passedOn) {
    static final String PREFIX = SinkState.PARAMETER_PREFIX;

    private static final String TOPIC = "topic";
    private static final String START = "start";
    private static final String SKIP = "skip";
    private static final String BUDGET = "budget";
    private static final Pattern SIZE = Pattern.compile("([1-9][0-9]{0,8}) ?([KMG])iB");

    /** Writing each record once, and one key's in order, depends on these. */
    private static final Map<String, String> FIXED = Map.of(
            ProducerConfig.ACKS_CONFIG, "all",
            ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, "true",
            ProducerConfig.PARTITIONER_IGNORE_KEYS_CONFIG, "false",
            ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class.getName(),
            ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class.getName());

    private static final Map<String, String> DEFAULTS = Map.of(
            ProducerConfig.ENABLE_METRICS_PUSH_CONFIG, "false",
            ProducerConfig.METRIC_REPORTER_CLASSES_CONFIG, "",
            ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4",
            ProducerConfig.BATCH_SIZE_CONFIG, "65536",
            ProducerConfig.LINGER_MS_CONFIG, "50",
            ProducerConfig.MAX_REQUEST_SIZE_CONFIG, "8388608",
            ProducerConfig.SEND_BUFFER_CONFIG, "-1",
            // A new partition may refuse a first batch and take the second, after which the first is never in sequence.
            ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, "1");

    /** @throws IllegalArgumentException naming the output and the cause, and no secret */
    public static List<SinkSettings> parseAll(List<JobSpec.Parameter> parameters, Catalog catalog) {
        Map<String, Map<String, String>> byOutput = ParameterGroups.of(PREFIX, parameters.stream());
        List<SinkSettings> all = new ArrayList<>();
        byOutput.forEach((output, values) -> {
            String topic = Objects.requireNonNullElse(values.remove(TOPIC), "");
            String start = Objects.requireNonNullElse(values.remove(START), "");
            String skip = Objects.requireNonNullElse(values.remove(SKIP), "");
            String budget = Objects.requireNonNullElse(values.remove(BUDGET), "");
            all.add(new SinkSettings(output, topic, start, skip, budget, values).checked(catalog.outputNames()));
        });
        return all;
    }

    private SinkSettings checked(List<String> outputs) {
        require(outputs.contains(output), "the job has no such output; it has " + outputs);
        require(!topic.isEmpty(), "topic is missing");
        require(SourceSettings.TOPIC.matcher(topic).matches(), "'" + topic + "' is not a topic's name");
        require(
                start.isEmpty()
                        || start.matches("(oldest|now|[0-9]{1,18})(\\+repeat|\\+missed){0,2}@[0-9a-f]+\\.[0-9]+"),
                "start is oldest, now or an epoch, followed by the @ID that status gives while the sink waits for one");
        require(
                skip.isEmpty() || skip.matches("[0-9a-f]+s[0-9]+n[0-9]+"),
                "skip names one record, as status gives it while the sink waits at that record");
        require(
                budget.isEmpty() || SIZE.matcher(budget).matches(),
                "budget is a size such as 512KiB, 64MiB or 2GiB, not '" + budget + "'");
        require(passedOn.containsKey(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG), "bootstrap.servers is missing");
        for (String name : passedOn.keySet()) {
            require(
                    name.contains(".") || ProducerConfig.configNames().contains(name),
                    "'" + name + "' is neither topic, start, skip, budget nor a Kafka setting");
            require(
                    !FIXED.containsKey(name) && !name.equals(ProducerConfig.TRANSACTIONAL_ID_CONFIG),
                    name + " cannot be set");
        }
        try {
            var _ = new ProducerConfig(producerConfig("check"));
        } catch (ConfigException e) {
            require(false, explain(e));
        }
        return this;
    }

    private void require(boolean condition, String otherwise) {
        if (!condition) throw new IllegalArgumentException(this + ": " + otherwise);
    }

    /** For clients that may start from any broker that is known. */
    public SinkSettings through(KnownBrokers brokers) {
        return new SinkSettings(output, topic, start, skip, budget, brokers.addTo(passedOn));
    }

    /** Whether both ask the same of the same brokers. */
    public boolean writesAs(SinkSettings other) {
        return topic.equals(other.topic) && passedOn.equals(other.passedOn);
    }

    public OptionalLong budgetBytes() {
        Matcher size = SIZE.matcher(budget);
        return size.matches()
                ? OptionalLong.of(Long.parseLong(size.group(1)) << (10 * ("KMG".indexOf(size.group(2)) + 1)))
                : OptionalLong.empty();
    }

    /** The partition whose committed offset holds the sink's cursor. */
    public static TopicPartition bookmark(String topic) {
        return new TopicPartition(topic, 0);
    }

    public String startParameter() {
        return PREFIX + output + "." + START;
    }

    public String skipParameter() {
        return PREFIX + output + "." + SKIP;
    }

    /** Of the consumer group and the transactions of that cluster's sink. */
    public String id(long cluster) {
        return "tidetable-%x-%s".formatted(cluster, output);
    }

    public Map<String, Object> producerConfig(String id) {
        Map<String, Object> config = new HashMap<>(DEFAULTS);
        config.putAll(passedOn);
        config.putAll(FIXED);
        config.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, id);
        return config;
    }

    /** For a consumer that joins no group and reads no record, but asks what that group has committed. */
    public Map<String, Object> consumerConfig(String id) {
        Map<String, Object> config = new HashMap<>(passedOn);
        config.remove(ProducerConfig.INTERCEPTOR_CLASSES_CONFIG);
        config.putIfAbsent(ConsumerConfig.ENABLE_METRICS_PUSH_CONFIG, "false");
        config.putIfAbsent(ConsumerConfig.METRIC_REPORTER_CLASSES_CONFIG, "");
        config.put(ConsumerConfig.GROUP_ID_CONFIG, id);
        config.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false");
        config.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false");
        return config;
    }

    /** Each call has a time limit of its own, and the admin client would turn down some defaults that a consumer takes. */
    public Map<String, Object> adminConfig() {
        Map<String, Object> config = consumerConfig("check");
        config.remove(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG);
        return config;
    }

    public String explain(Throwable failure) {
        return Causes.explain(failure, passedOn);
    }

    @Override
    public String toString() {
        return "Kafka sink of output '" + output + "'";
    }
}
