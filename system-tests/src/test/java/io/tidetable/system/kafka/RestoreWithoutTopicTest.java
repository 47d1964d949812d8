package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Tidetable;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A restore needs nothing but the backup. */
class RestoreWithoutTopicTest extends KafkaFixture {
    @Test
    void itEndsAndStatusNamesTheTopic() throws Exception {
        broker.createTopic(topic, 1);
        deploy();
        send(0, 1, 3);
        awaitEvents(0, LongStream.rangeClosed(1, 3));
        Path backup = folder.resolve("backup");
        Run.on(cluster, "backup", backup).json();
        cluster.stop();
        broker.admin().deleteTopics(List.of(topic)).all().get();

        try (var second = LocalCluster.start(
                        folder.resolve("second"), LocalCluster.Options.DEFAULTS.with("partitions", 2));
                Tidetable restored = second.connect()) {
            Run.on(second, "restore", backup).json();
            soon().untilAsserted(() ->
                    assertThat(restored.status().join().problems()).anyMatch(problem -> problem.contains(topic)));
            soon().until(() -> restored.session().get("viewers", topic + "-0").stale());
            assertThat(Run.on(second, "get", "viewers", topic + "-0")
                            .json()
                            .at("/rows/0/views")
                            .asInt())
                    .isEqualTo(3);
        }
    }
}
