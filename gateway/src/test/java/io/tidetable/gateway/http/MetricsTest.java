package io.tidetable.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.gateway.TestGateway;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class MetricsTest {
    @AutoClose
    private final TestGateway gateway = new TestGateway();

    MetricsTest() throws IOException {}

    @Test
    void showsTheClusterTheNodeAndTheRequests() {
        gateway.get("/v1/tables/viewers/rows/a");

        assertThat(gateway.get("/metrics").body().lines())
                .contains(
                        "tidetable_committed_epoch 7.0",
                        "tidetable_lag_seconds 0.25",
                        "tidetable_table_rows{job_name=\"main\",table=\"viewers\"} 10.0",
                        "tidetable_stage_busy_seconds_total{job_name=\"main\",stage=\"by_viewer\"} 1.5",
                        "tidetable_backfill_left_seconds{job_name=\"main\",source=\"events\",topic=\"clicks\"} 15.0",
                        "tidetable_batch_phase_seconds{phase=\"run\"} 0.2",
                        "tidetable_replay_debt_seconds 1.5",
                        "tidetable_partitions_short_of_copies 1.0",
                        "tidetable_nodes{state=\"down\"} 1.0",
                        "tidetable_aborted_epochs_total 1.0",
                        "tidetable_gateway_request_duration_seconds_count{operation=\"read\",protocol=\"http\"} 1");
    }

    @Test
    void leavesOutWhatItCannotKnowWhileTheClusterIsDown() throws IOException {
        gateway.node.close();

        assertThat(gateway.get("/metrics").body())
                .contains("tidetable_controller_reachable 0.0", "tidetable_gateway_connections")
                .doesNotContain("tidetable_committed_epoch");
    }

    @Test
    void alertRulesUseOnlyMetricsThatExist() throws IOException {
        String metrics = gateway.get("/metrics").body();
        String rules = Files.readString(Path.of("../deploy/alerts.yml"));

        // The node adds the metrics of memory, damage and certificates, and its own tests look for those.
        assertThat(Pattern.compile("tidetable_(?!node_memory_|node_damage_|node_certificate_)\\w+")
                        .matcher(rules)
                        .results())
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name.group() + "[ {]"));
    }

    @Test
    void statusIsJsonInSnakeCase() {
        JsonNode status = gateway.get("/v1/status").json();

        assertThat(status.get("lag_millis").asLong()).isEqualTo(250);
        assertThat(status.at("/hot_keys/0/key").asString()).isEqualTo("v1");
    }
}
