package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.Row;
import io.tidetable.client.Tidetable;
import io.tidetable.kafka.common.ReadingState;
import io.tidetable.kafka.common.Topic;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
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
        aRestoreRemembersTheRename(new Topic(topic, id, 1).startStream());

        deployAs("clicks", "earliest");
        awaitProblem("'orders' has applied the records up to 0:2");
        deployAs("clicks", "0:2@" + id + ".2");
        produceUpTo(3);
    }

    /** A restore gives the sources other numbers, and so does a backup of the restored cluster. */
    private void aRestoreRemembersTheRename(String startStream) throws Exception {
        Run.on(cluster, "backup", folder.resolve("backup0")).json();
        for (int turn = 0; turn < 2; turn++) {
            try (var next = LocalCluster.start(
                            folder.resolve("next" + turn), LocalCluster.Options.DEFAULTS.with("partitions", 8));
                    var restored = next.connect()) {
                if (turn == 0)
                    restored.admin()
                            .deploy(new JobSpec(jar, List.of(new JobSpec.Parameter("source", "orders"))), Set.of());
                Run.on(next, "restore", folder.resolve("backup" + turn)).json();
                restored.refresh().join();
                var former = position(restored, "clicks", startStream);
                assertThat(ReadingState.of(position(restored, "orders", startStream)))
                        .get()
                        .matches(state -> state.replaces(former) && !state.ended());
                if (turn == 0) Run.on(next, "backup", folder.resolve("backup1")).json();
            }
        }
    }

    /** Only a snapshot has the streams of a source that the job has dropped. */
    private static Reply.StreamOffset position(Tidetable of, String source, String stream) {
        return of.withSnapshot(snapshot -> snapshot.checksums().stream()
                .map(Reply.StreamChecksums::position)
                .filter(at -> at.source() == snapshot.catalog().sourceIndex(source)
                        && at.stream().equals(stream))
                .findAny()
                .orElseThrow());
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
