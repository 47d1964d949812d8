package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.Row;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.wire.JobSpec;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class RenamedSourceTest extends KafkaFixture {
    @Test
    void aRenamedSourceNeedsAStartAndSoDoesTheWayBack() throws Exception {
        broker.createTopic(topic, 1);
        String id = broker.topicId(topic);
        jar = Files.readAllBytes(LedgerJob.writeJar(RenamedSourceJob.class, folder.resolve("renamed.jar")));
        deployAs("clicks", "earliest");
        produceUpTo(1);

        assertThatThrownBy(() -> deployAs("orders", "earliest")).hasMessageContaining("--drop-param 'kafka.clicks.*'");
        deployAs("clicks", "");
        assertThatThrownBy(() -> deployAs("orders", "latest")).hasMessageContainingAll("up to 0:1", "WHERE@" + id);
        deployAs("orders", "0:1@" + id);
        produceUpTo(2);

        deployAs("clicks", "earliest");
        awaitProblem("'orders' has applied the records up to 0:2");
        deployAs("clicks", "0:2@" + id + ".2");
        produceUpTo(3);
    }

    /** Each key has one record, so it must count once. */
    private void produceUpTo(int key) throws Exception {
        producer.send(new ProducerRecord<>(topic, "{\"k\": \"k" + key + "\"}")).get();
        soon().until(() -> client.session().get("totals", "k" + key).row() != null);
        for (int each = 1; each <= key; each++) {
            Row row = client.session().get("totals", "k" + each).row();
            assertThat(row).hasToString("{\"n\":1}");
        }
    }

    /** @param start empty for a source that reads no topic */
    private void deployAs(String source, String start) {
        List<JobSpec.Parameter> parameters = new ArrayList<>(List.of(new JobSpec.Parameter("source", source)));
        if (!start.isEmpty()) {
            parameters.add(new JobSpec.Parameter("kafka." + source + ".topic", topic));
            parameters.add(new JobSpec.Parameter("kafka." + source + ".bootstrap.servers", broker.address()));
            parameters.add(new JobSpec.Parameter("kafka." + source + ".start", start));
        }
        client.admin().deploy(new JobSpec(jar, parameters), Set.of("*"));
    }
}
