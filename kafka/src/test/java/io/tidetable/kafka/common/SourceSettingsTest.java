package io.tidetable.kafka.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.kafka.source.Brokers;
import io.tidetable.kafka.source.KafkaSources;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.provider.FileConfigProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceSettingsTest {
    private static final Catalog CATALOG =
            new Catalog(1, List.of(), List.of(new Catalog.Source("events", List.of(), true)));

    private static List<JobSpec.Parameter> with(String... namesAndValues) {
        List<JobSpec.Parameter> parameters = new ArrayList<>(List.of(
                new JobSpec.Parameter("N", "32"),
                new JobSpec.Parameter("kafka.events.topic", "clicks"),
                new JobSpec.Parameter("kafka.events.bootstrap.servers", "127.0.0.1:1")));
        for (int i = 0; i < namesAndValues.length; i += 2)
            parameters.add(new JobSpec.Parameter(namesAndValues[i], namesAndValues[i + 1]));
        return parameters;
    }

    private static SourceSettings parse(List<JobSpec.Parameter> parameters) {
        return SourceSettings.parseAll(parameters, CATALOG).getFirst();
    }

    @Test
    void passesKafkasSettingsOnOverSafeDefaults() {
        assertThat(parse(with("kafka.events.max.poll.records", "7")).kafkaConfig())
                .containsEntry("max.poll.records", "7")
                .containsEntry("isolation.level", "read_committed")
                .containsEntry("enable.auto.commit", "false")
                .doesNotContainKey("topic");
    }

    @Test
    void readsEachFormOfStart() {
        assertThat(Start.parse("0:5, 2:9")).isEqualTo(new Start.Offsets(Map.of(0, 5L, 2, 9L)));
        assertThat(Start.parse("1970-01-01T01:00:01+01:00")).isEqualTo(new Start.Time(Instant.ofEpochSecond(1)));
    }

    @ParameterizedTest
    @CsvSource({
        "kafka.event.topic, x, no such source",
        "kafka.events.topik, x, 'topik'",
        "kafka.events.topic, a b, not a topic's name",
        "kafka.events.topic, 'a, a', named twice",
        "kafka.events.start.views, latest, names none of the topics",
        "kafka.events.field.viewer, key, names no field",
        "kafka.events.envelope, payload., envelope is a path",
        "kafka.events.start, yesterday, start is earliest",
        "kafka.events.start, 0:-1, start is earliest",
        "kafka.events.expired, maybe, stop or skip",
        "kafka.events.readers, 0, from 1 to 99",
        "kafka.events.auto.offset.reset, latest, cannot be set"
    })
    void namesAMistake(String name, String value, String message) {
        assertThatThrownBy(() -> parse(with(name, value))).hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource({"isolation.level, READ_COMMITTED", "max.poll.records, many", "retries, -1"})
    void aValueThatKafkasClientsTurnDownIsRefused(String name, String value) {
        assertThatThrownBy(() -> KafkaSources.checkParameters(with("kafka.events." + name, value), CATALOG))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll("Kafka source 'events'", name);
    }

    @Test
    void theIsolationLevelMayComeFromAConfigProvider(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("provided"), "level=read_uncommitted");
        SourceSettings settings = parse(with(
                "kafka.events.config.providers",
                "file",
                "kafka.events.config.providers.file.class",
                FileConfigProvider.class.getName(),
                "kafka.events.isolation.level",
                "${file:" + file + ":level}"));
        assertThat(settings.isolation()).isEqualTo(IsolationLevel.READ_UNCOMMITTED);
    }

    @Test
    void theAdminClientIsNotGivenATimeLimitThatOnlyAConsumerTakes() {
        SourceSettings settings = parse(with("kafka.events.default.api.timeout.ms", "20000"));
        assertThat(settings.consumerConfig(1)).containsKey("default.api.timeout.ms");
        assertThat(settings.adminConfig()).doesNotContainKey("default.api.timeout.ms");
    }

    @Test
    void newClientsStartFromTheBrokersThatWereLastHeardOf() {
        var known = new KnownBrokers();
        known.learn(Stream.of(new Node(2, "::1", 2), Node.noNode()));
        assertThat(parse(with()).through(known).kafkaConfig()).containsEntry("bootstrap.servers", "[::1]:2");
    }

    @Test
    void keepsAMalformedCredentialOutOfMessages() {
        SourceSettings settings = parse(with(
                "kafka.events.security.protocol", "SASL_PLAINTEXT",
                "kafka.events.sasl.mechanism", "PLAIN",
                "kafka.events.sasl.jaas.config",
                        "org.apache.kafka.common.security.plain.PlainLoginModule required password=my hunter2;"));
        assertThatThrownBy(() -> new Brokers(settings))
                .hasStackTraceContaining("hunter2")
                .satisfies(failure -> assertThat(settings.explain(failure) + settings)
                        .contains("***")
                        .doesNotContain("hunter2"));
    }
}
