package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.system.support.LedgerCluster;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** After a restart only checksums are left. A post then gets a 2xx only if its events are in the rows. */
@Timeout(300)
class PostsOfTwoCallersTest {
    private static final String EVENT = LedgerCluster.payment("ann", 1);
    private static final String ALTERED = EVENT + LedgerCluster.payment("ann", 2) + EVENT.repeat(18);

    @Test
    void aPostThatCannotBeComparedIsRefusedWholeAndOneAsItWasCutIsRecognised(@TempDir Path folder) throws Exception {
        var options = LocalCluster.Options.DEFAULTS
                .with("partitions", 4)
                .with("interval", "100ms")
                .with("job", LedgerJob.writeJar(folder.resolve("job.jar")));
        try (var cluster = LocalCluster.start(folder.resolve("cluster"), options);
                HttpClient first = HttpClient.newHttpClient()) {
            for (int offset = 0; offset < 800; offset += 40)
                assertThat(post(cluster, first, offset, EVENT.repeat(40)).statusCode())
                        .isEqualTo(200);
        }
        try (var cluster = LocalCluster.start(folder.resolve("cluster"), options);
                HttpClient altering = HttpClient.newHttpClient();
                HttpClient truthful = HttpClient.newHttpClient()) {
            assertThat(post(cluster, altering, 0, ALTERED).statusCode()).isEqualTo(422);
            assertThat(post(cluster, truthful, 20, EVENT.repeat(20)).statusCode())
                    .isEqualTo(422);
            var across = post(cluster, altering, 790, ALTERED);
            assertThat(across.statusCode()).isEqualTo(422);
            assertThat(across.body()).contains("\"error\":\"uncompared\"", "\"next_offset\":800");

            assertThat(post(cluster, altering, 40, ALTERED + EVENT.repeat(20)).statusCode())
                    .isEqualTo(409);
            for (int offset = 0; offset <= 800; offset += 40)
                assertThat(post(cluster, truthful, offset, EVENT.repeat(40)).statusCode())
                        .isEqualTo(200);
            assertThat(Run.on(cluster, "get", "totals", "ann", "--sync")
                            .json()
                            .at("/rows/0/sum")
                            .asInt())
                    .isEqualTo(840);
        }
    }

    private static HttpResponse<String> post(LocalCluster cluster, HttpClient caller, int offset, String events)
            throws IOException, InterruptedException {
        URI uri = URI.create("http://%s/v1/sources/payments/events?stream=s&offset=%d"
                .formatted(cluster.nodes().getFirst().address().http(), offset));
        return caller.send(
                HttpRequest.newBuilder(uri)
                        .POST(HttpRequest.BodyPublishers.ofString(events))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
