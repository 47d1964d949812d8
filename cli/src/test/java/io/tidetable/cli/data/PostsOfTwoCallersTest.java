package io.tidetable.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.cli.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** After a restart only checksums are left, so one caller's altered post shows first in a sum that ends in another's. */
@Timeout(300)
class PostsOfTwoCallersTest {
    /** Only connections on one thread of a port share a sum. This is more than a port has threads. */
    private static final int CALLERS = 12;

    private static final String EVENT = LedgerCluster.payment("ann", 1);
    private static final String ALTERED = EVENT + LedgerCluster.payment("ann", 2) + EVENT.repeat(18);

    @Test
    void onlyTheSenderOfTheAlteredPostIsToldOfAConflict(@TempDir Path folder) throws Exception {
        var options = LocalCluster.Options.DEFAULTS
                .with("partitions", 4)
                .with("interval", "100ms")
                .with("job", LedgerJob.writeJar(folder.resolve("job.jar")));
        try (var cluster = LocalCluster.start(folder.resolve("cluster"), options);
                HttpClient first = HttpClient.newHttpClient()) {
            for (int stream = 0; stream <= CALLERS; stream++)
                assertThat(post(cluster, first, stream, 0, EVENT.repeat(40)).statusCode())
                        .isEqualTo(200);
        }
        try (var cluster = LocalCluster.start(folder.resolve("cluster"), options);
                HttpClient altering = HttpClient.newHttpClient()) {
            List<String> turnedBack = new ArrayList<>();
            for (int stream = 0; stream < CALLERS; stream++) {
                assertThat(post(cluster, altering, stream, 0, ALTERED).statusCode())
                        .isEqualTo(208);
                try (HttpClient truthful = HttpClient.newHttpClient()) {
                    var answer = post(cluster, truthful, stream, 20, EVENT.repeat(21));
                    if (answer.statusCode() == 503) {
                        turnedBack.add(answer.body());
                        answer = post(cluster, truthful, stream, 20, EVENT.repeat(21));
                    }
                    assertThat(answer.statusCode()).as(answer.body()).isIn(200, 208);
                }
            }
            assertThat(turnedBack).anyMatch(body -> body.contains("other connections"));

            assertThat(post(cluster, altering, CALLERS, 0, ALTERED).statusCode())
                    .isEqualTo(208);
            assertThat(post(cluster, altering, CALLERS, 20, EVENT.repeat(21)).statusCode())
                    .isEqualTo(409);
            assertThat(Run.on(cluster, "get", "totals", "ann", "--sync")
                            .json()
                            .at("/rows/0/sum")
                            .asInt())
                    .isEqualTo(41 * CALLERS + 40);
        }
    }

    private static HttpResponse<String> post(
            LocalCluster cluster, HttpClient caller, int stream, int offset, String events)
            throws IOException, InterruptedException {
        URI uri = URI.create("http://%s/v1/sources/payments/events?stream=s%d&offset=%d"
                .formatted(cluster.nodes().getFirst().address().http(), stream, offset));
        return caller.send(
                HttpRequest.newBuilder(uri)
                        .POST(HttpRequest.BodyPublishers.ofString(events))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
