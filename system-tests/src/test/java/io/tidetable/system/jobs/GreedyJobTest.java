package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Tidetable;
import io.tidetable.system.support.GreedyJob;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Code of main runs in the nodes' own processes, and ends none of them. */
@Timeout(300)
class GreedyJobTest {
    @TempDir
    static Path folder;

    private static Teams teams;

    @BeforeAll
    static void start() throws IOException {
        Path jar = LedgerJob.writeJar(GreedyJob.class, folder.resolve("greedy.jar"));
        var options = LocalCluster.Options.DEFAULTS
                .with("partitions", 8)
                .with("empty-main", true)
                .with("workers", 4);
        teams = new Teams(
                LocalCluster.start(folder.resolve("cluster"), options, List.of("env", "_JAVA_OPTIONS=-Xmx512m")), jar);
        teams.run("job", "deploy", jar).json();
    }

    @AfterAll
    static void stop() throws IOException {
        teams.close();
    }

    @AfterEach
    void allNodesLive() {
        assertThat(teams.cluster().nodes()).allMatch(node -> node.process().isPresent());
    }

    @ParameterizedTest
    @ValueSource(strings = {"array", "cube", "presized", "blocks", "blocks in a filter", "entries", "stream", "exit"})
    void theEventBecomesADeadLetter(String way) throws IOException {
        try (Tidetable client =
                Tidetable.connect(teams.cluster().clientOptions().withTimeout(Teams.PATIENCE))) {
            int before = letters();

            Teams.add(client, way, 0, List.of(way, "beside " + way), 1).join();

            assertThat(Teams.sums(client, "sums"))
                    .containsEntry("beside " + way, 1L)
                    .doesNotContainKey(way);
            assertThat(letters()).isEqualTo(before + 1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"scratch", "scratch in parts", "locked"})
    void recordsThatFitOnlyOneAtATimeAreAllFolded(String way) throws IOException {
        List<String> keys = IntStream.range(0, 24).mapToObj(n -> way + n).toList();
        try (Tidetable client =
                Tidetable.connect(teams.cluster().clientOptions().withTimeout(Teams.PATIENCE))) {
            Teams.add(client, way, 0, keys, 1).join();

            assertThat(Teams.sums(client, "sums").keySet()).containsAll(keys);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"filter", "merge", "changes"})
    void soAreThoseThatNeedTheHeapOutsideAFold(String place) throws IOException {
        List<String> keys = IntStream.range(0, 12).mapToObj(n -> place + n).toList();
        try (Tidetable client =
                Tidetable.connect(teams.cluster().clientOptions().withTimeout(Teams.PATIENCE))) {
            keys.stream()
                    .map(key -> Teams.add(client, key, 0, List.of(key, key), 1))
                    .toList()
                    .forEach(CompletableFuture::join);
            assertThat(keys).map(Teams.sums(client, "passed")::get).containsOnly(2L);
            assertThat(keys).map(Teams.sums(client, "changed")::get).containsOnly(1L);
        }
    }

    @Test
    void aClassThatAGreedyEventFirstUsesStillLoads() throws IOException {
        List<String> keys = IntStream.range(0, 100).mapToObj(n -> "model" + n).toList();
        try (Tidetable client =
                Tidetable.connect(teams.cluster().clientOptions().withTimeout(Teams.PATIENCE))) {
            Teams.add(client, "filler", 0, List.of("filler"), 1).join();

            Teams.add(client, "models", 0, keys, 1).join();

            assertThat(Teams.sums(client, "sums").keySet()).containsAll(keys);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"blocks", "exit", "crash"})
    void theDeployIsRefused(String way) {
        assertThat(teams.run("job", "deploy", teams.jar(), "--param", "define=" + way)
                        .error())
                .containsPattern("heap|exit code 1");
    }

    @Test
    void aJobMayTakeSecondsToDefineItself() {
        assertThat(teams.run("job", "deploy", teams.jar(), "--param", "define=slow")
                        .json()
                        .toString())
                .contains("slow");
    }

    private static int letters() {
        return teams.run("dead-letters", "list").json().findValues("cause").size();
    }
}
