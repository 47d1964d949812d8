package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.system.support.TeamJob;
import io.tidetable.tools.cluster.LocalNode;
import io.tidetable.wire.view.Problem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One named job's trouble is its own, and a rollback ends it. */
@Timeout(300)
class JobTroubleTest {
    @TempDir
    static Path folder;

    private static Teams teams;

    @BeforeAll
    static void start() throws IOException {
        teams = Teams.start(folder.resolve("cluster"), options -> options.with("interval", "1s"));
        teams.deploy("good").json();
        teams.deploy("bad").json();
    }

    @AfterAll
    static void stop() throws IOException {
        teams.close();
    }

    @BeforeEach
    void awaitHealthy() {
        teams.awaitHealthy();
    }

    @ParameterizedTest
    @ValueSource(strings = {"loop", "memory"})
    void aRollbackEndsTheProcessThatABadFoldHeld(String trouble) throws IOException {
        try (Tidetable client = teams.connect();
                var neighbour = new CheckedLoad(client, "good").warmedUp()) {
            teams.deploy("bad", "--param", "trouble=" + trouble).json();
            List<ProcessHandle> before = teams.processesOf("bad");
            Tidetable bad = client.job("bad");
            List<String> keys = List.of(TeamJob.POISON, trouble);
            var _ = Teams.add(bad, trouble, 0, keys, 1);
            await().atMost(Teams.PATIENCE)
                    .until(() -> teams.listed("bad").get("stale").asBoolean());

            teams.run("job", "rollback", "bad").json();

            await().atMost(Teams.PATIENCE).until(() -> !before.stream().allMatch(ProcessHandle::isAlive));
            Futures.await(Teams.add(bad, trouble, 0, keys, 1));
            assertThat(Teams.sums(client, "bad")).containsEntry(trouble, 1L);
            neighbour.awaitProgress();
            assertThat(neighbour.staleOrRefused()).isEmpty();
        }
    }

    @Test
    void aJobThatCrashesAtEveryStartCanBeRolledBack() throws IOException {
        Path marker = folder.resolve("crash");
        try (Tidetable client = teams.connect();
                var neighbour = new CheckedLoad(client, "good").warmedUp()) {
            Teams.add(client.job("bad"), "kept", 3);
            teams.deploy("bad", "--param", "crash_while=" + marker).json();
            Files.createFile(marker);
            teams.processesOf("bad").forEach(ProcessHandle::destroyForcibly);
            await().atMost(Teams.PATIENCE)
                    .until(() ->
                            Futures.await(client.status("main")).problemCodes().contains(Problem.Code.JOB_PROCESS));

            teams.run("job", "rollback", "bad").json();

            assertThat(Teams.sums(client, "bad")).containsEntry("kept", 3L);
            neighbour.awaitProgress();
            assertThat(neighbour.staleOrRefused()).isEmpty();
        }
    }

    @Test
    void aRollbackEndsAThreadThatTheJobStarted() throws IOException {
        try (Tidetable client = teams.connect()) {
            teams.deploy("bad", "--param", "trouble=thread").json();
            List<ProcessHandle> before = teams.processesOf("bad");

            teams.run("job", "rollback", "bad").json();

            Teams.awaitEnd(before);
            Teams.add(client.job("bad"), "afterwards", 1);
        }
    }

    @Test
    void theChildrenOfANodeThatStandsStillGiveWay() throws Exception {
        LocalNode node = teams.cluster().node("n2");
        List<ProcessHandle> children = Teams.childrenOf(node);
        signal("STOP", node);
        try {
            Teams.awaitEnd(children);
            try (Tidetable client = teams.connect()) {
                for (int key = 0; key < 50; key++)
                    client.session().update(Update.of("good", "key-" + key).set("sum", key));
            }
        } finally {
            signal("CONT", node);
        }
        teams.cluster().revive();
        assertThat(Teams.childrenOf(node)).hasSize(2);
    }

    @Test
    void clientsReachAJobByNoFileThatTheScrubCannotRepair() throws IOException {
        for (ProcessHandle process : teams.processesOf("good"))
            try (var files = Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/cwd"))) {
                for (Path file : files)
                    if (!Files.isRegularFile(file) && !Files.isDirectory(file)) Files.deleteIfExists(file);
            }

        try (Tidetable client = teams.connect()) {
            for (int key = 0; key < 20; key++)
                client.session().update(Update.of("good", "reached-" + key).set("sum", key));
            client.job("good").session().sync();
            assertThat(Teams.sums(client, "good")).containsEntry("reached-19", 19L);
        }
    }

    private static void signal(String name, LocalNode node) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + node.pid())
                        .start()
                        .waitFor())
                .isZero();
    }
}
