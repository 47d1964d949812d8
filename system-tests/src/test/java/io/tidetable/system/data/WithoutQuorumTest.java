package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.cli.admin.StatusText;
import io.tidetable.client.Futures;
import io.tidetable.client.Operator;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Refusal;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** R13: nodes that cannot join say what they wait for, and can be told that it is gone. */
@Timeout(300)
class WithoutQuorumTest {
    private static final String WAITING = "waiting for n4";

    @TempDir
    Path dir;

    @Test
    void aMachineThatMissesARestartOfAllIsNamedAndRetired() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(
                dir, LocalCluster.Options.DEFAULTS.with("partitions", 8).with("disk-io", "buffered"))) {
            try (Tidetable client = cluster.connect()) {
                client.session().update(Update.of("viewers", "ann").add("strikes", 3));
            }
            cluster.stop();
            for (String id : List.of("n1", "n2", "n3", "n5")) cluster.launch(id);

            try (Operator operator = Operator.of(cluster.clientOptions())) {
                soon().untilAsserted(() -> assertThat(StatusText.of(Futures.await(operator.status())))
                        .contains("has not joined", WAITING));
                assertThat(Duration.ofMillis(Futures.await(operator.status()).lagMillis()))
                        .as("the lag of a node that is younger than this test")
                        .isLessThan(Duration.ofMinutes(5));
            }
            soon().untilAsserted(() ->
                    assertThat(Run.on(cluster, "status").json().toString()).contains(WAITING));
            soon().untilAsserted(() -> assertThat(get(cluster, "/v1/status")).contains(WAITING));
            assertThat(get(cluster, "/metrics"))
                    .contains("tidetable_controller_reachable 0")
                    .doesNotContain("tidetable_committed_epoch");

            assertThat(Run.on(cluster, "retire", "n4").error()).contains("--force");
            Run.on(cluster, "retire", "n4", "--force").json();
            try (Operator operator = Operator.of(cluster.clientOptions())) {
                soon().until(() -> Futures.await(operator.status()).serving());
            }
            try (Tidetable client = Tidetable.connect(cluster.clientOptions().withTimeout(Duration.ofMinutes(1)))) {
                Session session = client.session();
                session.sync();
                assertThat(session.get("viewers", "ann").row().getLong("strikes"))
                        .isEqualTo(3);
            }
        }
    }

    /** Only a node that does not answer yet is waited for. */
    private static ConditionFactory soon() {
        return await().atMost(Duration.ofMinutes(2))
                .ignoreExceptionsMatching(e -> e instanceof ConnectException
                        || (e instanceof RefusedException refused && refused.reason() == Refusal.UNAVAILABLE));
    }

    private static String get(LocalCluster cluster, String path) throws Exception {
        URI uri = URI.create("http://" + cluster.node("n1").address().http() + path);
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> response =
                    http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
            assertThat(response.statusCode()).isEqualTo(200);
            return response.body();
        }
    }
}
