package io.tidetable.kafka.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.kafka.sink.KafkaSinks;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SinkSettingsTest {
    private static final Catalog CATALOG =
            new Catalog(1, List.of(new Catalog.Table("output:bans", List.of(), 1)), List.of());

    private static List<JobSpec.Parameter> parameters(String output, String... more) {
        Map<String, String> all = new TreeMap<>(Map.of("topic", "t", "bootstrap.servers", "127.0.0.1:1"));
        for (int i = 0; i < more.length; i += 2) all.put(more[i], more[i + 1]);
        return all.entrySet().stream()
                .map(one -> new JobSpec.Parameter("kafka.output-" + output + "." + one.getKey(), one.getValue()))
                .toList();
    }

    private static void assertRefused(List<JobSpec.Parameter> parameters, String cause) {
        assertThatThrownBy(() -> SinkSettings.parseAll(parameters, CATALOG))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(cause);
    }

    @Test
    void aSinkIsNoSource() {
        assertThat(SinkSettings.parseAll(parameters("bans"), CATALOG))
                .extracting(SinkSettings::topic)
                .containsExactly("t");
        assertThat(SourceSettings.parseAll(parameters("bans"), CATALOG)).isEmpty();
    }

    @Test
    void refusesWhatCouldNotWriteEachRecordOnce() {
        assertRefused(parameters("bams"), "no such output; it has [bans]");
        assertRefused(parameters("bans", "topic", ""), "topic is missing");
        assertRefused(parameters("bans", "topics", "t"), "neither topic, start, skip, budget nor a Kafka setting");
        assertRefused(parameters("bans", "budget", "lots"), "budget is a size");
        assertRefused(parameters("bans", "start", "oldest"), "the @ID that status gives");
        assertRefused(parameters("bans", "acks", "1"), "acks cannot be set");
        assertRefused(parameters("bans", "transactional.id", "x"), "transactional.id cannot be set");
        assertRefused(parameters("bans", "retries", "0"), "retries");
    }

    @Test
    void aSinkStaysWhereItIsWhenAnotherNodeGoes() {
        List<String> nodes = List.of("n1", "n2", "n3", "n4", "n5");
        String writer = KafkaSinks.writerOf("bans", nodes).orElseThrow();
        for (String gone : nodes) {
            List<String> left =
                    nodes.stream().filter(node -> !node.equals(gone)).toList();
            assertThat(KafkaSinks.writerOf("bans", left).orElseThrow().equals(writer))
                    .isEqualTo(!gone.equals(writer));
        }
    }
}
