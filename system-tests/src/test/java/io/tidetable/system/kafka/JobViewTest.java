package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidetable.client.ClusterFile;
import io.tidetable.wire.Status;
import io.tidetable.wire.view.JobView;
import io.tidetable.wire.view.Problem;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class JobViewTest extends KafkaFixture {
    @Test
    void statusCountsEachStageAndIsUnhealthyWhileAllOfAStagesRecordsFail() throws Exception {
        broker.createTopic(topic, 2);
        deploy();
        send(0, 1, 100);
        awaitEvents(0, LongStream.rangeClosed(1, 100));
        soon().untilAsserted(() -> {
            client.session().get("videos", "v");
            JobView view = status().view();
            assertThat(view.stages())
                    .extracting(JobView.Stage::name, JobView.Stage::records, JobView.Stage::deadLetters)
                    .contains(tuple("(read) events", 100L, 0L), tuple("by_viewer", 100L, 0L));
            assertThat(view.reads().p99Micros()).isPositive();
        });

        // The viewer's sum overflows.
        for (int i = 0; i < 20; i++) producer.send(event(0, Long.MAX_VALUE)).get();
        awaitFailing("by_viewer", 20);
        assertThat(Scrape.get(cluster, ClusterFile.read(cluster.dir()).nodes().getFirst(), "/metrics")
                        .body())
                .contains("tidetable_stage_failing{job_name=\"main\",stage=\"by_viewer\"} 1.0");
        send(0, 101, 101);
        soon().until(() -> status().healthy());

        for (int i = 0; i < 30; i++)
            producer.send(new ProducerRecord<>(topic, "{bad")).get();
        awaitFailing("(read) events", 30);
    }

    private static void awaitFailing(String stage, long deadLetters) {
        soon().untilAsserted(() -> {
            Status status = status();
            assertThat(status.view().stages())
                    .filteredOn(JobView.Stage::failing)
                    .extracting(JobView.Stage::name, JobView.Stage::deadLetters)
                    .containsExactly(tuple(stage, deadLetters));
            assertThat(status.problemCodes()).contains(Problem.Code.FAILING_STAGE);
            assertThat(status.healthy()).isFalse();
        });
    }

    private static Status status() {
        return client.status().join();
    }
}
