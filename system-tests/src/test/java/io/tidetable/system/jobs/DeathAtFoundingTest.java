package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.Tidetable;
import io.tidetable.tools.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class DeathAtFoundingTest {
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
        }
    }
}
