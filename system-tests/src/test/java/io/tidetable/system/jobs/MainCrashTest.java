package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.tools.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The job main runs in the nodes' own processes, so its crash ends them. */
@Timeout(300)
class MainCrashTest {
    @TempDir
    Path folder;

    @Test
    void nodesThatMainHasCrashedTakeARollbackAndAnErasureDeletesTheirReports() throws IOException {
        try (Teams teams = Teams.start(folder.resolve("cluster"), options -> options.with("interval", "1s"))) {
            refusesNativeCodeUnlessItIsAllowed(teams);
            teams.run("job", "deploy", teams.jar()).json();
            try (Tidetable client = teams.connect()) {
                Teams.add(client, "kept", 3);
                Teams.add(client, "erased", 4);
            }
            crashAllAtEveryStart(teams);

            await().atMost(Teams.PATIENCE).until(() -> teams.run("status").out().contains("has crashed"));
            teams.run("job", "rollback", "main").json();

            teams.awaitHealthy();
            try (Tidetable client = teams.connect()) {
                assertThat(Teams.sums(client, "sums")).containsEntry("kept", 3L);
            }
            List<Path> reports = teams.cluster().nodes().stream()
                    .map(node -> node.dir().resolve("crashes/last.log"))
                    .toList();
            assertThat(reports).allMatch(Files::exists);
            teams.run("erase", "sums", "erased").json();
            assertThat(reports).noneMatch(Files::exists);
        }
    }

    private void refusesNativeCodeUnlessItIsAllowed(Teams teams) throws IOException {
        Path jar = LedgerJob.writeJar(NativeJob.class, folder.resolve("native.jar"));
        assertThat(teams.run("job", "deploy", jar).error())
                .contains("NativeJob uses native code", "--param tidetable.native-code=true");

        teams.run("job", "deploy", jar, "--param", "tidetable.native-code=true").json();
        // A jar that runs is not judged again.
        teams.run("job", "deploy", "--drop-param", "tidetable.native-code").json();
    }

    private void crashAllAtEveryStart(Teams teams) throws IOException {
        Path marker = folder.resolve("crash");
        teams.run("job", "deploy", "--param", "crash_while=" + marker).json();
        teams.awaitHealthy();
        teams.cluster().stop();
        Files.createFile(marker);
        // As a supervisor would, until each has crashed and been started again.
        await().atMost(Teams.PATIENCE).until(() -> {
            launchAll(teams);
            return teams.cluster().nodes().stream()
                    .allMatch(node -> Files.exists(node.dir().resolve("crashes/last.log")));
        });
    }

    private static void launchAll(Teams teams) throws IOException {
        for (LocalNode node : teams.cluster().nodes()) teams.cluster().launch(node.id());
    }

    public static final class NativeJob implements Job {
        @Override
        @SuppressWarnings("restricted")
        public void define(JobBuilder job) {
            String library = job.parameter("library", "");
            if (!library.isEmpty()) System.loadLibrary(library);
            job.table("unused").integer("count");
        }
    }
}
