package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.ReadResult;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.TeamJob;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.jobs.JobResources;
import java.nio.file.Files;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class NamedJobKafkaTest extends KafkaFixture {
    @Test
    void aNamedJobReadsItsOwnTopicAndIsStaleWhilePaused() throws Exception {
        broker.createTopic(topic, 3);
        add(100);
        byte[] team = Files.readAllBytes(LedgerJob.writeJar(TeamJob.class, folder.resolve("team.jar")));
        var parameters = List.of(
                new JobSpec.Parameter("kafka.events.topic", topic),
                new JobSpec.Parameter("kafka.events.bootstrap.servers", broker.address()));
        var mistyped = List.of(new JobSpec.Parameter("kafka.events.topic", "mistyped"), parameters.getLast());
        assertThatThrownBy(() ->
                        client.jobs().deploy("team", Deployment.of(new JobSpec(team, mistyped)), JobResources.DEFAULTS))
                .hasMessageContaining("no topic 'mistyped'");
        client.jobs()
                .deploy("team", Deployment.of(new JobSpec(team, parameters)), JobResources.DEFAULTS.withPartitions(8));
        awaitSum(100, false);

        client.jobs().pause("team");
        add(50);
        awaitSum(100, true);
        awaitStale(false);

        client.jobs().resume("team");
        awaitSum(150, false);
    }

    private void add(int events) {
        for (int i = 0; i < events; i++) {
            var _ = producer.send(new ProducerRecord<>(topic, i % 3, null, "{\"key\": \"k\", \"amount\": 1}"));
        }
        producer.flush();
    }

    private static void awaitSum(long sum, boolean stale) {
        soon().untilAsserted(() -> {
            ReadResult read = client.session().get("sums", "k");
            assertThat(read.row()).hasToString("{\"sum\":" + sum + "}");
            assertThat(read.stale()).isEqualTo(stale);
        });
    }
}
