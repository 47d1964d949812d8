package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.testkit.DevCluster;
import io.tidetable.tools.cluster.DevServer;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.tools.cluster.PortBlocks;
import io.tidetable.tools.settings.Settings;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Status;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.commands.ProtocolCommand;

/** One process with all three ports. */
@Timeout(180)
@SuppressWarnings("try") // Commands reach a server through its folder.
class DevServerTest {
    @TempDir
    private Path folder;

    @Test
    void itKeepsEventsAndUpdatesThroughARestartAndTakesNewParameters() throws IOException {
        Path dir = folder.resolve("dev");
        Path events = Files.writeString(folder.resolve("events.csv"), "user,amount_cents\nann,5\n");
        try (var dev = DevCluster.start(dir, LedgerJob.class);
                Tidetable anonymous = Tidetable.connect(ClientOptions.of(List.of(dev.address())))) {
            Run.in(dir, "ingest", events).json();
            await().until(() -> Run.in(dir, "status").json().get("healthy").asBoolean());
            assertThatThrownBy(() -> anonymous.admin().acceptClock())
                    .isInstanceOfSatisfying(
                            RefusedException.class, e -> assertThat(e.reason()).isEqualTo(Refusal.UNAUTHENTICATED));
            assertThatThrownBy(() -> DevCluster.start(dir, LedgerJob.class)).isInstanceOf(IOException.class);
            Run.in(dir, "update", "totals", "ann", "--add", "sum=2").json();
        }
        try (var dev = DevCluster.start(dir, LedgerJob.class, Map.of("extended", "1"))) {
            Run.in(dir, "ingest", events).json();
            var row = Run.in(dir, "get", "totals", "ann", "--sync").json().at("/rows/0");
            assertThat(row.get("sum").asInt()).isEqualTo(7);
            assertThat(row.has("visits")).isTrue();
        }
        assertThatThrownBy(() -> LocalCluster.start(dir, LocalCluster.Options.DEFAULTS))
                .hasMessageContaining("cannot be part of a real cluster");
    }

    @Test
    void deletedNarrowRowsLeaveMemoryThoughNothingElseIsWritten() throws IOException {
        Path dir = folder.resolve("dev");
        var settings =
                Settings.NONE.with("interval", "50ms").with("job", LedgerJob.writeJar(folder.resolve("job.jar")));
        try (var dev = DevServer.start(dir, PortBlocks.findFree(1), settings);
                Tidetable client = dev.connect()) {
            var batch = new EventBatch(client.source("payments"));
            for (int i = 0; i < 100_000; i++)
                batch.setString(0, "u" + i).setLong(1, i).endEvent();
            client.send("payments", 0, batch).join();
            Callable<Long> bytes = () -> client.status().join().tables().stream()
                    .mapToLong(Status.TableSize::bytes)
                    .sum();
            long full = await().until(bytes, now -> now > 3_000_000);

            Run.in(dir, "table", "delete", "totals", "--where", "sum>=1000").json();
            await().atMost(Duration.ofMinutes(1)).until(bytes, now -> now < full / 5);
        }
    }

    @Test
    void itLeavesARealClustersFolderAlone() throws IOException {
        Files.writeString(folder.resolve("cluster.json"), "{}");
        assertThatThrownBy(() -> DevCluster.start(folder, LedgerJob.class))
                .hasMessageContaining("belongs to a real cluster");
        assertThat(folder.toFile().list()).containsExactly("cluster.json");
    }

    @Test
    void itsHttpAndRedisPortsAnswerQueries() throws Exception {
        try (var dev = DevCluster.start(folder, LedgerJob.class);
                var redis = new Socket(dev.redis().getHost(), dev.redis().getPort())) {
            Map.of("ann", 5, "bob", 9, "cy", 5, "di", 1, "ed", 70)
                    .forEach((user, sum) -> Run.in(folder, "update", "totals", user, "--set", "sum=" + sum)
                            .json());
            assertThat(get(dev, "where=sum:70&fields=sum").body()).contains("[{\"key\":\"ed\",\"row\":{\"sum\":70}}]");
            assertThat(get(dev, "where=sum%3E1&where=sum%3C%3D9&order=-sum&limit=2&fields=sum")
                            .body())
                    .contains(
                            "[{\"key\":\"bob\",\"row\":{\"sum\":9}},{\"key\":\"ann\",\"row\":{\"sum\":5}}],\"cursor\":null");
            for (String wrong : List.of(
                    "order=nope", "order=vector", "where=sum%3Ex", "where=sum", "order=sum&cursor=5", "limit=1001"))
                assertThat(get(dev, wrong).statusCode()).as(wrong).isEqualTo(400);

            redis.getOutputStream()
                    .write("TT.QUERY totals WHERE sum<70 ORDER -sum LIMIT 1 FIELDS 1 sum\r\nQUIT\r\n"
                            .getBytes(StandardCharsets.UTF_8));
            assertThat(new String(redis.getInputStream().readAllBytes(), StandardCharsets.UTF_8).split("\r\n"))
                    .endsWith("*1", "*2", "$3", "bob", "*2", "$3", "sum", "$1", "9", "$1", "0", "+OK");
        }
    }

    /** Connections with different names share no session, just as those to different nodes. */
    @Test
    void anOrderedRedisQueryShowsWhatItsAccountHasUpdatedThroughAnotherConnection() throws IOException {
        try (var dev = DevCluster.start(folder, LedgerJob.class);
                var writer = new Jedis(dev.redis().getHost(), dev.redis().getPort(), 30_000);
                var reader = new Jedis(dev.redis().getHost(), dev.redis().getPort(), 30_000)) {
            reader.clientSetname("reader");
            for (String sum : List.of("1", "2", "3")) {
                writer.sendCommand(command("TT.UPDATE"), "totals:u" + sum, "id", "SET", "sum", sum);
                var answer = (List<?>) reader.sendCommand(command("TT.QUERY"), "totals", "ORDER", "-sum");
                assertThat((List<?>) answer.get(2)).hasSize(Integer.parseInt(sum));
            }
        }
    }

    private static ProtocolCommand command(String name) {
        return () -> name.getBytes(StandardCharsets.UTF_8);
    }

    private static HttpResponse<String> get(DevCluster dev, String query) throws Exception {
        try (var http = HttpClient.newHttpClient()) {
            return http.send(
                    HttpRequest.newBuilder(dev.http().resolve("/v1/tables/totals/rows?" + query))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
