package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.cluster.LocalNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class DeathAtFoundingTest {
    private static final int SECOND_JOBS_OFFSET = 5;

    @Test
    void aNewJobServesWithoutTheNodeWhichJoinsItLater(@TempDir Path folder) throws IOException {
        try (Teams teams = Teams.start(folder.resolve("cluster"), options -> options.with("interval", "1s"))) {
            LocalNode victim = teams.cluster().nodes().getLast();
            var deploy = CompletableFuture.supplyAsync(() -> teams.deploy("team"));
            await().atMost(Teams.PATIENCE)
                    .pollInterval(Duration.ofMillis(10))
                    .until(() -> !teams.processesOf("team").isEmpty());

            victim.kill();

            deploy.join().json();
            try (Tidetable client = teams.connect()) {
                Teams.add(client.job("team"), "kept", 3);
                teams.cluster().revive();
                teams.awaitHealthy();
                assertThat(Teams.sums(client, "team")).containsEntry("kept", 3L);
            }
            startsWithoutANodeWhosePortsAreTaken(teams);
        }
    }

    private static void startsWithoutANodeWhosePortsAreTaken(Teams teams) throws IOException {
        int port = teams.cluster().node("n2").address().port() + SECOND_JOBS_OFFSET;
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
                Tidetable client = teams.connect()) {
            teams.deploy("second").json();
            Teams.add(client.job("second"), "kept", 4);
            assertThat(teams.run("status").out()).contains("the process of job 'second' ended");
        }
        try (Tidetable client = teams.connect()) {
            await().atMost(Teams.PATIENCE)
                    .until(() -> Futures.await(client.status("second")).nodes().stream()
                            .anyMatch(node ->
                                    node.id().equals("n2") && node.state().equals("up")));
        }
    }
}
