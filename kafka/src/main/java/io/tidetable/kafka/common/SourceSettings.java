package io.tidetable.kafka.common;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import io.tidetable.wire.catalog.DeclaredNames;
import io.tidetable.wire.catalog.DroppedFields;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * One topic of one source, from the job's parameters {@code kafka.SOURCE.NAME}. Kafka's own names are passed on.
 *
 * @param ownStart whether the topic's start has a parameter of its own, as it must among several topics to name offsets or an id
 * @param startFor the {@link Topic#reading} that the start is meant for, if it names one
 * @param readers the most threads that read this topic on one node
 */
public record SourceSettings(
        RecordFormat format,
        String topic,
        boolean ownStart,
        Start start,
        @Nullable String startFor,
        Backfills backfill,
        Leniency leniency,
        int readers,
        MissingParameter missing,
        Map<String, String> passedOn) {
    /** Which readings of the topic take the records that Kafka holds at their start as bulk input, and what reads say meanwhile. */
    public enum Backfills {
        /** As {@link #STALE}, but nobody has chosen that. */
        UNSET,
        /** Only the first, and reads are marked stale. */
        STALE,
        /** Only the first, and reads are not marked. After a rewind or a move to a mirror, readers count on the records that wait. */
        FIRST,
        /** Each, and reads are not marked. */
        ALWAYS,
        NEVER;

        public boolean excusesLag() {
            return this == FIRST || this == ALWAYS;
        }
    }

    private static final String PREFIX = "kafka.";
    private static final String START = "start";
    public static final String BACKFILL = "backfill";
    public static final String MISSING = "missing";
    private static final List<String> OWN = List.of(
            "topic",
            START,
            BACKFILL,
            Leniency.EXPIRED,
            Leniency.OVERSIZED,
            Leniency.UNVERIFIED,
            "readers",
            MISSING,
            RecordFormat.ENVELOPE,
            RegistrySettings.FORMAT);

    /** Each has connections and threads of its own on every node. */
    private static final int MAX_TOPICS = 32;

    /** A broker gathers this much for a fetch, unless its wait is over first. A fetch and a batch cost as much as hundreds of records. */
    private static final int GATHERED_BYTES = 512 << 10;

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
            ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "400",
            ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, "50",
            ConsumerConfig.RECEIVE_BUFFER_CONFIG, "-1");

    /** @throws IllegalArgumentException naming the source and the cause, and no secret */
    public static List<SourceSettings> parseAll(List<JobSpec.Parameter> parameters, Catalog catalog) {
        Map<String, Map<String, String>> bySource = ParameterGroups.of(
                PREFIX,
                parameters.stream().filter(parameter -> !parameter.name().startsWith(SinkSettings.PREFIX)));
        List<SourceSettings> all = new ArrayList<>();
        bySource.forEach((source, values) -> {
            try {
                all.addAll(parse(source, values, catalog));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("Kafka source '" + source + "': " + e.getMessage(), e);
            }
        });
        return all;
    }

    private static List<SourceSettings> parse(String source, Map<String, String> values, Catalog catalog) {
        int number = catalog.sourceIndex(source);
        require(
                number >= 0 && catalog.sources().get(number).live(),
                "the job has no such source; parameters are named kafka.SOURCE.SETTING");
        Map<String, String> passedOn = new TreeMap<>(values);
        passedOn.keySet()
                .removeIf(name -> OWN.contains(name)
                        || name.startsWith(START + ".")
                        || name.startsWith(RegistrySettings.PREFIX)
                        || name.startsWith(RecordFormat.FIELD_PREFIX));
        for (String name : passedOn.keySet()) {
            require(
                    name.contains(".") || ConsumerConfig.configNames().contains(name),
                    "'" + name + "' is none of " + OWN + " and no Kafka setting");
            require(!FIXED.containsKey(name), name + " cannot be set");
        }
        require(passedOn.containsKey(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG), "bootstrap.servers is missing");
        Leniency leniency = Leniency.parse(values);
        String backfill = values.get(BACKFILL);
        require(
                backfill == null || backfill.matches("stale|first|always|never"),
                "backfill is stale, first, always or never, not '" + backfill + "'");
        String readers = values.getOrDefault(
                "readers", Integer.toString(Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8)));
        require(readers.matches("[1-9][0-9]?"), "readers is a number from 1 to 99, not '" + readers + "'");
        var format = RecordFormat.parse(
                catalog.sources().get(number),
                number,
                DroppedFields.of(catalog, source),
                DeclaredNames.of(catalog, source),
                values);
        List<String> topics = topics(values);
        var missing = MissingParameter.parse(values, format, catalog);
        List<SourceSettings> all = new ArrayList<>();
        for (String topic : topics) {
            String own = values.get(START + "." + topic);
            String[] words = Objects.requireNonNullElse(own, values.getOrDefault(START, "earliest"))
                    .split("@", 2);
            Start start = Start.parse(words[0]);
            require(
                    own != null || topics.size() == 1 || words.length > 1 || !(start instanceof Start.Offsets),
                    "offsets hold for one topic, so give them as start.TOPIC, and drop start");
            all.add(new SourceSettings(
                    format,
                    topic,
                    own != null || topics.size() > 1,
                    start,
                    words.length > 1 ? words[1] : null,
                    backfill == null ? Backfills.UNSET : Backfills.valueOf(backfill.toUpperCase(Locale.ROOT)),
                    leniency,
                    Math.ceilDiv(Integer.parseInt(readers), topics.size()),
                    missing,
                    passedOn));
        }
        return all;
    }

    private static List<String> topics(Map<String, String> values) {
        require(!values.getOrDefault("topic", "").isEmpty(), "topic is missing");
        List<String> topics = List.of(values.getOrDefault("topic", "").strip().split("\\s*,\\s*", -1));
        for (String topic : topics) {
            require(TOPIC.matcher(topic).matches(), "'" + topic + "' is not a topic's name");
            require(topics.indexOf(topic) == topics.lastIndexOf(topic), "topic '" + topic + "' is named twice");
        }
        require(topics.size() <= MAX_TOPICS, "a source reads at most " + MAX_TOPICS + " topics");
        for (String name : values.keySet())
            require(
                    !name.startsWith(START + ".") || topics.contains(name.substring(START.length() + 1)),
                    name + " names none of the topics " + topics + ": drop it");
        return topics;
    }

    static void require(boolean condition, String otherwise) {
        if (!condition) throw new IllegalArgumentException(otherwise);
    }

    /** @param first whether the source has never read a topic of this name */
    public boolean backfills(boolean first) {
        return !(start instanceof Start.Latest)
                && (backfill == Backfills.ALWAYS || (backfill != Backfills.NEVER && first));
    }

    /**
     * Whether the offsets at which reading is to start have yet to commit.
     *
     * @param all the job's Kafka streams that have committed anything, or those of this source
     */
    public boolean startIsOpen(Collection<Reply.StreamOffset> all) {
        List<Reply.StreamOffset> streams =
                all.stream().filter(at -> at.source() == sourceNumber()).toList();
        return new Topic(topic, "", 0).readingsAmong(streams).isEmpty()
                || (startFor != null
                        && streams.stream().noneMatch(at -> at.stream().endsWith(":" + startFor)));
    }

    /** What an operator is told while {@link #startIsOpen}. */
    public String openStart() {
        return this + ": where it starts in topic " + topic + " is still open"
                + (start instanceof Start.Latest
                        ? ", so it skips the records that are produced until that is fixed"
                        : "");
    }

    public String startAdvice(Topic reading) {
        return "To go on, deploy with %s=WHERE@%s, where WHERE is earliest, latest, a time or offsets"
                .formatted(startParameter(), reading.reading());
    }

    public String nameOf(int field) {
        return source().fields().get(field).name();
    }

    /** Whether both are one source that asks the same of the same brokers. */
    public boolean readsAs(SourceSettings other) {
        return sourceNumber() == other.sourceNumber()
                && topic.equals(other.topic)
                && start.equals(other.start)
                && Objects.equals(startFor, other.startFor)
                && passedOn.equals(other.passedOn);
    }

    /**
     * The fields that a deploy of these settings must find in the topic's values. A field that the running job looks for in the same
     * place has been accepted already, and may just be rare. With other brokers, credentials or another format, it may never have been seen.
     */
    public Set<String> newFields(Collection<SourceSettings> running) {
        Set<String> names = new HashSet<>(format.valueFields());
        names.removeAll(missing.fields());
        names.removeAll(format.dropped());
        for (SourceSettings other : running) {
            if (other.sourceNumber() == sourceNumber()
                    && other.topic.equals(topic)
                    && other.format.envelope().equals(format.envelope())
                    && other.format.registry().equals(format.registry())
                    && other.access().equals(access()))
                other.format.valueFields().stream()
                        .filter(field -> !other.format.dropped().contains(field))
                        .map(format::presentName)
                        .forEach(names::remove);
        }
        return format.rawField() < 0 ? names : Set.of();
    }

    /** The settings that decide whether the brokers can be reached. */
    private Map<String, String> access() {
        Map<String, String> access = new HashMap<>(passedOn);
        access.keySet().removeIf(name -> !name.matches("(bootstrap|security|sasl|ssl|config)\\..*"));
        return access;
    }

    /** For clients that may start from any broker that is known. */
    public SourceSettings through(KnownBrokers brokers) {
        return new SourceSettings(
                format,
                topic,
                ownStart,
                start,
                startFor,
                backfill,
                leniency,
                readers,
                missing,
                brokers.addTo(passedOn));
    }

    /** @throws IllegalArgumentException naming the source and the cause, if Kafka's clients turn a setting down */
    public void requireValid() {
        try {
            var _ = new ConsumerConfig(kafkaConfig());
            var _ = new AdminClientConfig(adminConfig());
        } catch (KafkaException e) {
            throw new IllegalArgumentException(this + ": " + explain(e));
        }
    }

    public Catalog.Source source() {
        return format.source();
    }

    public int sourceNumber() {
        return format.sourceNumber();
    }

    /** The parameter that gives this topic's start. */
    public String startParameter() {
        return format.parameter(ownStart ? START + "." + topic : START);
    }

    public Map<String, Object> kafkaConfig() {
        Map<String, Object> config = new HashMap<>(DEFAULTS);
        config.putAll(passedOn);
        config.putAll(FIXED);
        return config;
    }

    /** Each call has a time limit of its own, and the admin client would turn down some defaults that a consumer takes. */
    public Map<String, Object> adminConfig() {
        Map<String, Object> config = kafkaConfig();
        config.remove(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG);
        return config;
    }

    /** @param fetchBytes the most that one fetch brings, unless the parameters say */
    public Map<String, Object> consumerConfig(int fetchBytes) {
        Map<String, Object> config = kafkaConfig();
        config.putIfAbsent(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, Integer.toString(fetchBytes));
        if (!passedOn.containsKey(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG))
            config.putIfAbsent(ConsumerConfig.FETCH_MIN_BYTES_CONFIG, Integer.toString(GATHERED_BYTES));
        return config;
    }

    public IsolationLevel isolation() {
        boolean uncommitted = "read_uncommitted".equals(provided(ConsumerConfig.ISOLATION_LEVEL_CONFIG));
        return uncommitted ? IsolationLevel.READ_UNCOMMITTED : IsolationLevel.READ_COMMITTED;
    }

    /** One of Kafka's settings as its clients read it, or empty. */
    public String provided(String setting) {
        return ConfigProviders.resolve(passedOn).getOrDefault(setting, "").strip();
    }

    public String explain(Throwable failure) {
        return Causes.explain(failure, passedOn);
    }

    @Override
    public String toString() {
        return "Kafka source '" + source().name() + "'" + (ownStart ? ", topic " + topic : "");
    }
}
